# Stalled imports block an executor's commits

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** 32 imports read a source that does not answer, also after their timeouts. SIGTERM then does not end the executor.
- **Cause:** `limitCapture` has one semaphore for imports and mounts, and holds it across system calls that no context ends (X1, A20).
- **Suggested fix:** Give imports a limit of their own, and bound the wait at shutdown.
- **Test:** `TestCancelledImportsOfAStalledSourceBlockCommits` in `test/knownbugs`, as an expected failure.
