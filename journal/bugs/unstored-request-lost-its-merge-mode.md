# After exit 76, a plain commit lacked the merge mode and message

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `commit --merge union -m TEXT` exited 76 on an executor that died before it stored the request. The next plain commit conflicted, or had no message (C27).
- **Cause:** A client recorded only a request with a key, a fork target or a precondition. The same rule let one exit 75 of a plain commit close a stored request.
- **Fix:** A merge mode or a message counts in both cases.
- **Cost:** A plain commit that inherits only those exits 76 in place of 75.
- **Test:** "merge mode and message alone" of `TestPlainCommitAfterAnUnstoredRequest` in `test/writeback`, and `test_plain_commit_has_the_options_of_an_unstored_request`.
