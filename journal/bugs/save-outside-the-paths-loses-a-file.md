# A refusal's advice lost the moved file

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `commit --path inbox --save tmp/report` exited 0, and saved only the deletion.
- **Cause:** `--save` counted as a decision, and the selection then dropped the target.
- **Fix:** Targets are checked after every filter, and the refusal names `--path` too. Adding `--save` paths to the selection would make `--save .` select everything.
- **Cost:** None.
- **Test:** `TestCommitOfOnlyTheSourceOfAMoveIsRefused` in `test/writeback`, and `TestRandomCommitsLoseNoCopyOfADeletedSource` in `internal/executor/merge`.
