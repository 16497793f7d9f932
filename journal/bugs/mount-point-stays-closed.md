# A mount point stayed inaccessible after the executor's disk was lost

- **Found by:** an independent tester (a model).
- **Symptom:** An overlay was mounted on another user's directory, and the machine restarted without the executor's data directory. That directory kept the mode 01000,
  and its users could not mount there again. A mount by its owner or by root left it with the mode 0700.
- **Cause:** Only the mount's record had the earlier mode. It came with [closing the directory](unrecovered-mount-is-empty.md).
- **Fix:** The directory itself keeps that mode, in the attribute `trusted.snapws.mode`. The next mount there restores it before it checks the caller's permission.
  An independent tester (a model) found that a refused caller then left the directory of an unrecovered mount open, so a refusal sets the mode 01000 again. It is open during that check.
- **Cost:** Three system calls on attributes for each mount. Not measured.
- **Not covered:** Until that mount, the directory denies access, as it must while its snapshot is missing: no executor knows of it. Without extended attributes, only its owner or root can mount there again.
- **Tests:** `TestMountRestoresTheModeOfAnotherUsersMountPoint` and `TestMountPointDeniesAccessBeforeTheExecutorStarts` in `test/fault`.
