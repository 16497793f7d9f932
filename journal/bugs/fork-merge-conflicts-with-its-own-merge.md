# A fork's merge conflicted with a concurrent merge of that fork

- **Status:** fixed.
- **Found by:** a tester, which is a model, in 1 and 2 of 600 concurrent merges.
- **Symptom:** A `merge --fork` near its timeout exited 3, and advised a new fork, whose merge would repeat appended lines.
- **Cause:** A merge that fails reads the fork's mark again, and starts over if another merge has moved it. If that read failed, the conflict was returned as final.
- **Fix:** The error of that read replaces a conflict, as it does `superseded`, so the caller repeats the merge.
- **Cost:** A true conflict exits 75 if storage fails right after it.
- **Test:** `TestLostRaceOfAForkMergeIsRetryable` in `internal/executor/workspaceapi`.
