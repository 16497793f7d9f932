# `commit --abort` named a generation that its commit had not made

- **Status:** fixed. No release has it.
- **Found by:** an independent tester (a model), in a recorded load.
- **Symptom:** A keyed commit that selected no change exited 76. `commit --abort` then gave `already_exists` with its base as `committed_generation`, although the mount's work was unsaved.
- **Cause:** [The claim of a key became a pending attempt](commit-exits-0-without-saving-after-an-empty-commit.md), so it has an outcome. Errors named the generation of every outcome.
- **Fix:** An error has `committed_generation` only if the outcome changed the workspace or created a fork. The abort says that nothing was saved, and that the request ID is used.
- **Cost:** None.
- **Test:** `TestErrorsNameOnlyAGenerationThatTheCommitMade` in `internal/executor/commitfsm`.
