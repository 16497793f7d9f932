# After `declare-lost`, a purge omits a stopped executor

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** An executor's first session is in the lost part of the log, and it is stopped during a purge. `remaining` is empty, and its cache has the content.
- **Cause:** `ListContentHolders` lists session records, and storage has lost that one (Q4, Q5).
- **Suggested fix:** Report that executors may be unknown after a loss.
- **Test:** `TestPurgeOmitsAnExecutorWhoseSessionWasLost` in `test/purge`, as an expected failure.
