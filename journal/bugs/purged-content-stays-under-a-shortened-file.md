# Purged content stayed under another run's shortened file

- **Status:** fixed. Release 6d97976 has it.
- **Found by:** a tester, which is a model.
- **Trigger:** A run preallocates a file over blocks that a purged workspace's mount has freed, syncs it, and truncates it to more than 0 bytes.
- **Symptom:** `remaining` was empty, and the pool's file had the content (Q4): 24 MB in the tester's run. No run could read it.
- **Cause:** Btrfs retains the whole extent, and the erasure examined only the part that a file references. It listed the kinds of block that a trim misses, and took all others for erased.
  So it could also miss an extent that was in use during the trim and freed before the listing.
- **Fix:** [The erasure](../pool-without-relocation.md#erasing) ends only when each data block has zeros, has changed, or is a live file's written content. It replaces the extents that have any other block.
- **Cost:** A purge copies the referenced part of each such extent once, also if the unreferenced rest has the run's own bytes.
- **Test:** `TestErasureReplacesExtentsWithUnwrittenBlocks` in `internal/executor/snapshot/pool`.
