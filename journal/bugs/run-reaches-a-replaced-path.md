# A run reads and writes the host's directory in place of its snapshot

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** Its `--at` path is removed or replaced on the host. The run is then refused at its end, and commits nothing.
- **Cause:** The kernel detaches a bind mount whose mount point is removed in another namespace (A15).
- **Suggested fix:** Always put the mount point on a private tmpfs.
- **Test:** `TestRunReadsTheHostsDirectoryAfterItsPathIsReplaced` in `test/knownbugs`, as an expected failure.
