# A stalled import kept a stopped executor's process

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After an import from a FUSE source that did not answer, the executor shut down on SIGTERM, but its process stayed (A20).
- **Cause:** No signal ends a thread whose request a FUSE server has read.
- **Fix:** The executor looks for FUSE mount points in the caller's mount table. If the source's path leads through one, or the source contains one, a child process walks the path, scans and reads.
  That child waits in place of the executor. The limits of `SourceReader` bound the waiting children. Other sources are read as before.
- **Not covered:** A FUSE file system that is mounted during the import, as by an automount, or that is a layer of an overlay.
- **Cost:** Each import reads the caller's mount table. One from FUSE takes a process and a second copy of its tree, and each chunk passes through a socket and is hashed once more. Not measured.
- **Test:** `TestExecutorExitsWhileImportsAreStalled` and `TestImportThroughFUSEEqualsADirectOne` in `test/knownbugs`.
