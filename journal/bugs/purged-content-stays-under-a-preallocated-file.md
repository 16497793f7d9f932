# Purged content stayed under another run's preallocated file

- **Status:** fixed. The wait without a bound (Q5) is open only for blocks beyond the end of a file.
- **Found by:** a tester, which is a model.
- **Symptom:** `remaining` was empty, and `grep` found the secret in the pool's file. After a first fix, the purge waited until the other run wrote or deleted its file.
- **Cause:** `FITRIM` discards only free blocks. Btrfs had given the secret's blocks to a preallocated extent, and never wrote them.
- **Fix:** The erasure [replaces that extent](../pool-without-relocation.md#replacing-an-extent) by a copy, beside the run.
- **Cost:** It writes the preallocated bytes once, and needs that much free space in the pool, for one extent at a time.
- **Still open:** With `FALLOC_FL_KEEP_SIZE`, an extent can reach beyond the file's end. The kernel clones and deduplicates nothing there, and a truncation or a hole would race with the run's next append.
  The purge lists the executor until those blocks are written or freed, or their mount ends.
- **Tests:** `TestErasureReplacesExtentsWithUnwrittenBlocks`, `TestErasureReplacesTheExtentOfAFileThatIsBeingWritten` and `TestErasureWaitsForBlocksBeyondTheEndOfAFile` in `internal/executor/snapshot/pool`,
  and `TestKillDuringTheErasureUnderAPreallocatedFileLosesNothing` in `test/purge`. `TestErasureDoesNotEndBesideBlocksBeyondTheEndOfAFile` is an expected failure.
