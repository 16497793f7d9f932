# A copy is `busy` because a host file is open

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](hard-link-made-a-copy-busy.md).
- **Trigger:** The file has a hard link in the copy, and an unrelated process has it open through a mount that no visible namespace lists, as after `umount --lazy`.
- **Cause:** A file of a detached mount is identified by its inode number, which is that of the link in the copy (M22).
- **Why no fix:** Ignoring such descriptors would end a copy that is in use through a detached bind mount.
- **Test:** `TestExternalHardLinkInADetachedMountKeepsCopyBusy` in `internal/executor/snapshot/backends`, as an expected failure.
