# The conflict of preconditions from before a rebase named no path

- **Status:** fixed.
- **Found by:** a reading of the code, and then a test.
- **Symptom:** A commit with preconditions exited 76 before storage judged it, and the mount was rebased. The next commit exited 3 with an empty `error.conflicts` (X5), and left its key unused (C19). It also exited 3 if another mount had applied that key.
- **Cause:** `checkOpenRequest` refused the commit without asking storage, which takes no base before the mount's generation.
- **Fix:** `checkRebasedPreconditions` pins the earlier generation, and has storage judge the preconditions against it with [`recordConflict`](reverted-replay-leaves-its-key-unused.md). If they hold or no longer resolve, the conflict names the root. An applied key is replayed.
- **Not covered:** If that generation was collected, the mount cannot be read, or the format version is 1, the conflict names the root without an author, and the key stays unused.
- **Cost:** This answer needs storage and a scan of the mount. Until it has both, the commit exits 76.
- **Test:** `TestConflictOfPreconditionsFromBeforeARebase` in `test/writeback`.
