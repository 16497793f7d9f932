# An unrecovered mount was an empty directory

**Found by** the project's own check of its promises.

**Symptom.** After a reboot, an overlay mount whose recovery waited for storage or for room in the cache was an empty, writable directory. A run that resumed there saw no files and no error.

**Cause.** The mount point is a plain directory until the executor has rebuilt the overlay.

**Fix.** A starting executor exchanges each such mount point for a dangling symbolic link, and recovery or a discard puts it back. A removed directory would return with the run's `mkdir -p`,
and a dead FUSE mount would fail every program that lists the machine's mounts.

**Cost.** Two renames for each mount after a reboot; not measured.

**Not covered.** The time before the executor starts, and a target that is itself a mount point or on a full disk.

**Test.** `TestUnrecoveredMountFailsEveryAccess`.
