# A stopped cell kept a drain from saving other cells' mounts

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** 60 mounts of a stopped cell used the whole timeout of `drain --checkpoint`.
- **Cause:** All cells shared 16 workers.
- **Fix:** Each cell has its own.
- **Cost:** None.
- **Test:** `TestDrainHasWorkersForEachCell`.
