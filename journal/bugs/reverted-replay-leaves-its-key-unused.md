# The conflict of an undone replayed change left its request key unused

- **Status:** fixed from format version 2.
- **Found by:** an independent tester (a model).
- **Symptom:** A keyed commit exited 3 because its mount [undid a replayed change](deletion-of-a-replayed-file-is-dropped.md). A later commit with that key was applied, and did not get the conflict (C19).
- **Cause:** Only storage records a key's result, and `checkRevertedReplays` refused the commit before it was sent.
- **Fix:** `recordConflict` sends the reverted paths as the preconditions of a commit without changes, and the root if those hold. The command has an invalid change set ID, which storage checks after the conflicts, so it never adds a generation. Log application is unchanged.
- **Not covered:** Format version 1 ignores change set IDs, so nothing is sent, and the key stays unused.
- **Cost:** One or two log entries for such a conflict. The commit after the rebase needs a new key.
- **Test:** `TestConflictOfARevertedReplayUsesItsKey` in `test/writeback`.
