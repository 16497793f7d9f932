# `mount` exited 0 with an overlay that could never be written

**Found by** independent testers (models), with exactly three free inodes.

**Cause.** overlayfs only logs that it cannot create its work directory, and mounts read-only. Volumes have their own inodes, so only mounts without a size limit were still affected.

**Fix.** A new overlay that came up read-only is `no_space`. It costs one `statfs`.

**Test.** `TestMountWithoutFreeInodesFailsOrIsWritable`.
