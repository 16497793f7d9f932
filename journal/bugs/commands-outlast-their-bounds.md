# A command outlasts `--timeout` or SIGTERM

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** `export` writes to a stalled reader; `run` adopts a daemon that its caller started before `exec`; or a `--lazy` run reads while the executor is paused.
- **Cause:** A blocking `write`; the whole process is the subreaper; and `run` waits without a bound for a process that it has killed (A6, A13).
- **Suggested fix:** Write from a goroutine, make an intermediate process the subreaper, and stop waiting some seconds after SIGKILL.
- **Test:** `TestExportIgnoresSIGTERMWhileItsReaderIsStalled` in `test/knownbugs`, as an expected failure.
