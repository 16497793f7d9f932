# An empty list of paths committed every change

- **Status:** fixed.
- **Found by:** reading the code.
- **Symptom:** Go's `Commit` with `Paths: []string{}`, as a filter that matched nothing gives, saved the whole mount. The Python clients refused it already.
- **Cause:** The request cannot tell an empty list from none.
- **Fix:** The client refuses an empty, non-nil slice as `invalid_argument`, and so does the executor's `CommitPaths`.
- **Cost:** None.
- **Test:** `TestCommitRefusesAnEmptyPathList` in `test/writeback`.
