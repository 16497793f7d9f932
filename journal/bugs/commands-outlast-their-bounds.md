# Commands outlast their bounds

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** `export` ignores `--timeout` and SIGTERM while its reader is stalled. With silent storage, commands end after up to 41 s, not 20. `run` waits for a descendant that it cannot see or kill, or for its caller's daemon.
- **Cause:** A blocking `write`; retry loops that check their limit only between attempts; and a subreaper that finds processes by listing `/proc`.
- **Suggested fix:** Write from a goroutine, give each call one outage deadline, and track the command's processes in an intermediate process or a cgroup.
- **Test:** `TestExportIgnoresSIGTERMWhileItsReaderIsStalled` in `test/knownbugs`, as an expected failure.
