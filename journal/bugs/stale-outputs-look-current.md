# A stale build output looks current

- **Status:** open.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** A script's output is committed beside another run's change of its input, or `commit --path` saves an output without its source.
- **Cause:** An undeclared output looks exactly like a source, and `commit --path` does not compare an output with the unsaved changes of its prerequisites.
- **Suggested fix:** Three general rules were tried and fail (`journal/modification-times.md`). For `commit --path`, save a build target with an old time if a prerequisite stays unsaved.
- **Test:** `TestUndeclaredOutputOfAnOldInputLooksCurrent`, `TestOutputCommittedWithoutItsSourceLooksCurrent` in `test/knownbugs`, as an expected failure.
