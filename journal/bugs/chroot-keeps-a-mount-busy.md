# An idle process in a chroot kept a mount busy

**Found by** an independent tester (a model).

**Symptom.** `unmount` exited 75 with "it is bind-mounted at" while a process had its own mount namespace and its root above the mount, although it used nothing in it.

**Cause.** An inherited mount is told from a bind mount by the directory that it covers, which was computed from its parent mount. The `mountinfo` of a process in a chroot lacks that parent.

**Fix.** For such a mount, the mount point's parent directory is compared by device and inode, through `/proc/PID/root`.

**Cost.** Two `statx` calls for each such mount; not measured.

**Test.** `TestChrootKeepsMountBusyOnlyIfItUsesIt`.
