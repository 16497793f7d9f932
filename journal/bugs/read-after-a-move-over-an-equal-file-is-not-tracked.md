# A stale read passed after a move over an equal file

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A committed `mv` put an equal file at a tracked path. A later stale read of it passed.
- **Cause:** Only paths with new content were noted as moved.
- **Fix:** So is each path whose inode has changed, and each unchanged target of a move.
- **Cost:** One `stat` for each touched file of a tracked mount.
- **Test:** `TestIndirectReadsAreTracked`.
