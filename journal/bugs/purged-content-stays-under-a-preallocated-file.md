# Purged content stayed under another run's preallocated file

- **Status:** `remaining` is right, except [under a shortened file](purged-content-stays-under-a-shortened-file.md). The wait without a bound (Q5) is open.
- **Found by:** a tester, which is a model.
- **Symptom:** `remaining` was empty, and `grep` found the secret in the pool's file.
- **Cause:** `FITRIM` discards only free blocks. Btrfs had given the secret's blocks to a preallocated extent, and never wrote them.
- **Fix:** The purge [lists the executor](../pool-without-relocation.md) while a preallocated range has bytes other than zeros.
- **Cost:** It waits until that run writes or deletes the range, or ends.
- **Test:** `TestErasureWaitsForPreallocatedBlocks`. `TestErasureDoesNotEndBesideAPreallocatedFile` is an expected failure for the wait.
