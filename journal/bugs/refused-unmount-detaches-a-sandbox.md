# A refused unmount took the mount from a sandbox

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run in a namespace that had inherited the mount wrote during `unmount`, which exited 1. The run's later writes went to the covered directory, and no commit had them.
- **Cause:** To spare a sync of the pool, the unmount ended the inherited copies by removing the mount point, and checked the content once more afterwards. Attaching the pin restored only the executor's namespace.
- **Fix:** Nothing is detached before the last check. A mount with an inherited copy is frozen first, as for a rebase. Only a mount without one skips the freeze.
- **Cost:** Such an unmount starts a sync of the pool in the background. It does not wait for it, unless it is refused.
- **Test:** `TestWriteThroughAnInheritedCopyIsSeenOrFails` now writes through the sandbox after the refusal.
