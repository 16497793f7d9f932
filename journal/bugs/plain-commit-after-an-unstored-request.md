# A commit is saved without its preconditions and request ID

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** Pause the executor, let `commit --require-unchanged input` exit 76, and kill and restart the executor. A plain `commit` exits 0 although `input` changed (C3, X8).
- **Cause:** The executor has no record of the first request, so the second is a new one.
- **Suggested fix:** Let the client record the request before it sends it, or let a mount carry its preconditions.
- **Test:** `TestPlainCommitAfterAnUnstoredRequestDropsItsPrecondition` in `test/knownbugs`, as an expected failure.
