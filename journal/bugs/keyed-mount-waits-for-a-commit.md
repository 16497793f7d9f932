# The first repeat of `mount --request-id` was `busy`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** While a commit of the mount waited for storage, the repeat waited until its timeout, and exited 75.
- **Cause:** The repeat took the mount's lock, to [protect it from a late cancellation](late-cancellation-removed-a-replayed-mount.md).
- **Fix:** The repeat stores a claim under a key of its own, which needs no lock, and then reads whether a cancellation has begun. A cancellation does the reverse.
  The repeat waits only for a cancellation, an expiry or a recovery.
- **Rejected:** A claim in memory, which a restart loses. Clearing the call's ID in every command that takes the lock, since a `status` would then keep a cancelled mount.
- **Cost:** One row for each repeated mount. A crash during that mount's removal can leave the row, of about 40 bytes.
- **Test:** `TestRepeatedMountDoesNotWaitForACommit` in `test/writeback`.
