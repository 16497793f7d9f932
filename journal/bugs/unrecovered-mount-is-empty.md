# An unrecovered mount was an empty directory

**Found by** the project's own check of its promises.

**Symptom.** After a reboot, an overlay mount whose recovery waited for storage or for room in the cache was an empty, writable directory. A run that resumed there saw no files and no error.

**Cause.** The mount point is a plain directory until the executor has rebuilt the overlay.

**Fix.** A starting executor exchanges each such mount point for a dangling symbolic link, and recovery or a discard puts it back. A removed directory would return with the run's `mkdir -p`,
and a dead FUSE mount would fail every program that lists the machine's mounts.

For the time before the executor starts, the covered directory has the mode 01000 while it is covered, so every access of a user other than root fails. An unmount restores the mode,
and [so does a mount that finds this mode without a record](mount-point-stays-closed.md).

**Cost.** Two renames for each mount after a reboot, and one `chmod` for each mount; not measured. A shell that was in the directory before the mount gets `EACCES` until it enters it again.

**Not covered.** Root, until the executor has started, or if the target is itself a mount point or on a full disk. No mode binds root. [The immutable flag](../run-root.md#tried-and-not-kept) stopped its writes but not its listing,
and `rm -rf` could then not delete the directory. The kernel mounts a directory only on a directory, so the placeholder cannot lie beneath the mount.

**Tests.** `TestUnrecoveredMountFailsEveryAccess`, `TestMountPointDeniesAccessBeforeTheExecutorStarts`. `TestMountIsEmptyBeforeTheExecutorStarts` shows root's case as an expected failure.

## Review

A model that did not write the code checked the argument. **It holds for the time before the executor starts.** Root passes every mode, and no snapws process runs then. A marker file in the covered directory would change the listing, but fail no access.
An orderly stop cannot put the link in place, because mounts outlive the executor.
