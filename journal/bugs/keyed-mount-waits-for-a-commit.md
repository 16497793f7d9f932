# The first repeat of `mount --request-id` is `busy`

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A commit of that mount is waiting for storage.
- **Cause:** The repeat takes the mount's lock, to [protect it from a late cancellation](late-cancellation-removed-a-replayed-mount.md).
- **Suggested fix:** Decide between the repeat and the cancellation without that lock.
- **Test:** None yet.
