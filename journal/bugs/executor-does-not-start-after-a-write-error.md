# An executor did not start after another program's failed write

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Each start failed with "create overlay file system: input/output error", or selected the copy backend, until somebody called `syncfs`.
- **Cause:** The probes mount with `volatile`, which the kernel refuses while the upper file system has an unreported writeback error.
- **Fix:** After `EIO`, both probes repeat the mount without that option.
- **Cost:** None.
- **Test:** `TestExecutorStartsAfterAnUnreportedWritebackError`.
