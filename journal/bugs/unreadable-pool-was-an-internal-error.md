# A commit after a failed write of the pool was `internal`

- **Status:** fixed.
- **Found by:** CI, in one run of `TestFailedWritebackOfThePoolIsNeverCommitted`.
- **Symptom:** The commit saved nothing, but failed with `read "": input/output error` in place of `base_damaged` and its advice.
- **Cause:** The scan's error was returned before any sync had looked for lost writes. Btrfs cannot read a tree block whose background write has failed, and turns read-only only at its next commit.
  With a pause of 8 to 38 s before that test's commit, the 7 runs from 16 to 28 s failed, and none of the 16 after the fix.
- **Fix:** A scan that gets `EIO` syncs the file system, and reports a lost write if that fails.
- **Cost:** One `syncfs` after such an error.
- **Test:** `TestReadErrorOfAScanIsALostWriteOnlyIfTheSyncFails` in `internal/executor/snapshot/backends`.
