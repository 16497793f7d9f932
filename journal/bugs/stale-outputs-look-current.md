# A stale output looks current

- **Status:** open.
- **Found by:** the project's own review.
- **Symptom:** A script's output that no rule declares is committed after another run changed its input, and is the newer file. `commit --path main.o` likewise saves an output that is newer than the saved source and was built from an unsaved one.
- **Cause:** Such an output looks exactly like a source, and `commit --path` does not compare an output with the unsaved changes of its prerequisites.
- **Suggested fix:** [modification-times.md](../modification-times.md) has three general rules that were tried, and how each fails. For `commit --path`, save a build target with an old time if a prerequisite stays unsaved.
- **Test:** `TestUndeclaredOutputOfAnOldInputLooksCurrent`, `TestOutputCommittedWithoutItsSourceLooksCurrent` in `test/knownbugs`, as an expected failure.
