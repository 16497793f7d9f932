# A run works in the host's directory in place of its snapshot

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** During `run --at PATH`, remove `PATH` on the host and create it again, replace a link in it, or mount over a parent. The command reads and writes the host's directory, and the run exits 1 (A15).
- **Cause:** The snapshot is bound over the host's directory entry, and the kernel detaches it when that is removed.
- **Suggested fix:** Always put the mount point on a private tmpfs.
- **Test:** `TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced` in `test/knownbugs`, as an expected failure.
