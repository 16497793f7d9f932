# Recovery put a second overlay on an upper directory

- **Found by:** a developer (a model), by reading, and then reproduced.
- **Symptom:** After `umount -l` and a restart of the executor, a process still worked in the old overlay. With two such overlays, the new one missed a file that the old one created, and copy-ups in the old one failed.
- **Cause:** An overlay that the mount table lacked counted as gone. With `index=off`, the kernel only warns.
- **Fix:** The record has the overlay's device and boot ID. Recovery waits while a process has a directory on that device whose mount's root has the upper directory's birth time. The device number alone can be reused.
- **Cost:** One scan of `/proc` for an overlay that vanished without a reboot.
- **Not covered:** An overlay that an earlier release mounted, and a process that has only a bind mount of a subdirectory.
- **Test:** `TestDetachedOverlayWithAUserIsNotMountedTwice` in `internal/executor/snapshot/backends`.
