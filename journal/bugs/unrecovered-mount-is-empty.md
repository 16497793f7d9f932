# An unrecovered mount is an empty directory

- **Status:** open.
- **Found by:** the project's own check of its promises.
- **Symptom:** After a reboot, an overlay mount whose recovery waits for storage or for room in the cache is an empty, writable directory. A run that resumes there sees no files and no error (P2, P5).
- **Cause:** The mount point is a plain directory until the executor has rebuilt the overlay. Only `problem` in `mounts` tells.
- **Suggested fix:** Cover the mount point with something that fails every access, until the recovery ends.
- **Test:** `TestUnrecoveredMountIsAnEmptyDirectory` in `test/knownbugs`, as an expected failure.
