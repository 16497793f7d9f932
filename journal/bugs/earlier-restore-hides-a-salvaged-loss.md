# `backup verify` passes a backup with an unreadable file

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](restore-forgot-a-salvaged-loss.md).
- **Trigger:** Release 9f07e9e restored the cluster from a salvaged backup. Its later backups have no `lost_packs`, also after an upgrade.
- **Cause:** That release recorded the salvaged frames as an intact pack, and nothing for the rest.
- **Closed by:** `backup verify` loads each backup's state into a temporary database, and walks the retained manifests with the code of `snapws verify`. `lost_packs` only explains a missing chunk.
- **Test:** `TestBackupVerifyFindsALossThatNoLostPackRecords` in `test/backup`.
