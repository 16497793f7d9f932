# A stopped cell delayed the TTLs of other cells

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** With 96 expired mounts of a stopped cell, a mount of a healthy cell ended 58 s after its TTL.
- **Cause:** All cells shared 16 workers, and each checkpoint waited about 10 s for the stopped one.
- **Fix:** Each cell has its own queue and workers.
- **Cost:** None.
- **Test:** `TestPendingExpiriesOfOneCellDelayNoOther`.
