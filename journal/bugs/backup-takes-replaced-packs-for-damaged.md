# A rolling restart during a backup published one without healthy packs

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` exited 1 with `damaged_packs` on an intact cluster, and its backup, which `backup verify` passed, restored with unreadable files.
- **Cause:** A restart ends a node's hold, so it deleted packs that had been re-encoded or compacted after the backup's snapshot. The backup took their absence for damage.
- **Fix:** A pack counts as damaged only if a snapshot that was taken after the failed read still has the same record. Otherwise the backup goes on with that later snapshot.
- **Cost** (not measured): A backup of a cluster with a damaged pack reads the state twice.
- **Test:** `TestPackThatARestartedNodeDeletedIsNotDamaged`.
