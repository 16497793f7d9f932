# A fork's merge was `superseded` at its timeout

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Of two concurrent merges, one exited 1 although a repeat succeeded.
- **Cause:** The error of reading the moved mark was ignored.
- **Fix:** That error is returned in place of `superseded`.
- **Cost:** None.
- **Test:** `TestLostRaceOfAForkMergeIsRetryable`.
