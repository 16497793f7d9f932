# On XFS, a purge deallocated the pool for good

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The purge never ended, new mounts were `no_space` with 790 MiB free, and once the disk filled, accepted writes were lost.
- **Cause:** The trim punched holes, and one `fallocate` of the whole file was to fill them. XFS refuses a range that exceeds its free space, whatever is allocated already.
- **Fix:** After such a refusal, the holes are filled in pieces of 4 MiB.
- **Cost:** None.
- **Test:** `TestPurgeKeepsALargePoolAllocatedOnXFS`.
