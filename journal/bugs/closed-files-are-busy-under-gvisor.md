# A file that a run has closed is `busy` under gVisor

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** A program in a sandbox of Debian 12's `runsc` writes and closes a file of a mount, which is committed while the sandbox runs.
- **Symptom:** `commit` exits 75, because the file "is open for writing". Nothing is lost.
- **Cause:** The sandbox retains its writable descriptor of the host's file, and the host cannot tell whether a program inside still uses it.
- **Left to try:** Ignoring such descriptors would also save the files that the run is still writing, which `--allow-open-files` does on request. Nothing has been tried.
- **Test:** `TestClosedFileIsBusyUnderGVisor` in `test/knownbugs`, as an expected failure. It skips without `runsc`.
