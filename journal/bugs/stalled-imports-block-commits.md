# Stalled imports block an executor's commits

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** After 32 imports from a source that does not answer have timed out, every commit of that executor is `busy`, and SIGTERM does not end it.
- **Cause:** `limitCapture` has one semaphore for imports and mounts, and holds it across system calls that no context ends.
- **Suggested fix:** Give imports a limit of their own, and bound the wait at shutdown.
- **Test:** `TestCancelledImportsOfAStalledSourceBlockCommits` in `test/knownbugs`, as an expected failure.
