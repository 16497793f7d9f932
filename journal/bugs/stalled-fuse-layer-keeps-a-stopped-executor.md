# A stalled import keeps a stopped executor's process

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](stalled-import-kept-a-stopped-executor.md).
- **Trigger:** An import waits for a FUSE file system that is a layer of an overlay, or was mounted during the import. After SIGTERM, the executor's process stays until that server answers or ends.
- **Cause:** No signal ends a thread whose request a FUSE server has read. A child process reads in place of the executor only if the source's path has a FUSE mount point at the start (A20).
- **Why no fix:** Every import would need the child process, and a second copy of its tree. That was not tried.
- **Test:** `TestStalledFUSELayerKeepsAStoppedExecutor` in `test/knownbugs`, as an expected failure.
