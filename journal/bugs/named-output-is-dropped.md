# `put` and `commit --path` dropped the output that they named

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With `--merge` or a merge rule, they exited 0, listed the regenerable file under `skipped`, and saved it nowhere.
- **Cause:** Naming a file made it required for its role, but the merge had a set of its own.
- **Fix:** [One decision](../optional-changes.md) serves both.
- **Cost:** Such a file can conflict.
- **Test:** `TestNamedOutputIsMergedAndNotDropped` in `test/writeback`, and `TestOnlyChangesThatTheModelAllowsAreOmittedOrYield` in `internal/executor/merge`.
