# A running overlay mount reads wrong bytes

- **Status:** open.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** Overwrite a segment under a complete overlay mount, and read the file (P2). `mounts` reports that and `commit` refuses, unless the damage changed no timestamp, or was repaired with its modification time.
- **Cause:** The kernel reads segments directly, and verifies nothing.
- **Suggested fix:** fs-verity on complete segments, where the file system has it.
- **Test:** `TestRunningMountReadsADamagedSegment` in `test/knownbugs`, as an expected failure.
