# A commit after a failed write of the pool was `internal`

- **Status:** fixed.
- **Found by:** CI, in one run of `TestFailedWritebackOfThePoolIsNeverCommitted`.
- **Symptom:** The commit saved nothing, but failed with `read "": input/output error` in place of `base_damaged` and its advice.
- **Cause:** The scan's error was returned before any sync had looked for lost writes. By the kernel's code, Btrfs cannot read a tree block whose write has failed, and turns read-only only at its next commit. That order was not traced.
- **Fix:** A scan that gets `EIO` syncs the file system, and reports a lost write if that fails.
- **Cost:** One `syncfs` after such an error.
- **Test:** `TestReadErrorOfAScanIsALostWriteOnlyIfTheSyncFails` in `internal/executor/snapshot/backends`.
