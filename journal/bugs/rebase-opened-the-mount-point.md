# Before Linux 6.5, a rebase opened the empty mount point

- **Found by:** a developer (a model), by reading. A failpoint reproduced it.
- **Symptom:** The owner could write to the directory under the overlay during a rebase. The new overlay then hid that file.
- **Cause:** Without `MOVE_MOUNT_BENEATH`, the rebase attached the new overlay like a first one, which restores the mount point's mode.
- **Fix:** The mount point keeps the mode that denies access.
- **Not covered:** Root, [as after a reboot](unrecovered-mount-is-empty.md).
- **Test:** `TestMountPointDeniesWritesDuringARebaseOnAnOlderKernel` in `test/fault`.
