# `unmount` reported a commit that saved nothing as applied

- **Status:** fixed. Release 6d97976 has it.
- **Found by:** a tester, which is a model.
- **Symptom:** A keyed commit exited 76 in a partition, and a run without changes then took its key. `unmount --discard` returned `unreported_commit` with `applied: true` and the generation of an unrelated commit.
- **Cause:** The result of a commit without changes has its base as the generation. [The fix for `commit --abort`](abort-names-a-generation-of-another-commit.md) missed `DescribeUnacknowledged`, from whose generation clients derive `applied`.
- **Fix:** It has a generation only if the outcome changed the workspace or created a fork.
- **Cost:** None.
- **Test:** `TestErrorsNameOnlyAGenerationThatTheCommitMade` in `internal/executor/commitfsm`.
