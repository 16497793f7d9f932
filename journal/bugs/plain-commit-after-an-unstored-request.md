# A commit was saved without its preconditions and request ID

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Pause the executor, let `commit --require-unchanged input` exit 76, and kill and restart the executor. A plain `commit` exited 0 although `input` had changed (C3, X8).
- **Cause:** The executor had no record of the first request, so the second was a new one.
- **Fix:** Before a client reports `outcome_unknown`, it writes the request's conditions to an extended attribute of the mount's root, which needs no executor.
  The executor opens that request before the mount's next commit, rebase or checkpoint, unless it has it already. A run can write the attribute too, so a fork target and an author are never taken from it.
- **Rejected:** Refusing the first commit after each crash would fail ordinary runs. A record before every call would make concurrent commits inherit each other's options.
  A first call that only stores the options would turn exit 76 into 75, and a plain commit would still lack them.
- **Not covered:** A caller that cannot write the mount's root, whose error says so, and one that uses the Connect API directly. The attribute is not synced, because the
  disk may be what stalled the executor, so a power loss within seconds of exit 76 can lose it. A repeat with the same flags is right in every case.
- **Cost:** One `llistxattr` for each commit. Not measured.
- **Test:** `TestPlainCommitAfterAnUnstoredRequest` and `TestPlainCommitAfterAnExecutorDiedWithTheRequest` in `test/writeback`, and `test_plain_commit_after_an_unstored_request`.
