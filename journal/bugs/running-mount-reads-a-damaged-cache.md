# A running overlay mount reads wrong bytes

- **Status:** open.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** Overwrite a segment under a complete overlay mount, and read the file (P2). `mounts` reports that and `commit` refuses, unless the damage changed no timestamp, or was repaired with its modification time.
- **Cause:** The kernel reads segments directly, and verifies nothing.
- **Why no fix:** A complete mount's reads need no process (M3), so only the kernel could verify them. fs-verity is ruled out for this project, and like dm-verity it cannot cover a segment that still grows.
  That leaves preventing the write. The cache is closed to all but the executor's user, which for an overlay is root, and no mode binds root.
- **Failed attempt:** On ext4, the immutable flag on a file refused an overwrite. It also refused an append, a new timestamp, a rename and `rm -rf` of the directory, and the append-only flag refused the deletion too.
  So the cache, or a dead executor's data directory, could no longer be deleted (K10, K11). A read-only bind mount refuses deletions likewise. Neither stops corruption below the file system, or root, which can lift both.
- **Avoid it** with the copy backend, which hashes each chunk that it copies. A data directory on a file system with data checksums, such as Btrfs, turns corruption below it into read errors.
- **Test:** `TestRunningMountReadsADamagedSegment` in `test/knownbugs`, as an expected failure.
