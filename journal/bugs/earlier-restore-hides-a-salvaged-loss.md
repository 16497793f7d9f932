# `backup verify` passes a backup with an unreadable file

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](restore-forgot-a-salvaged-loss.md).
- **Trigger:** Release 9f07e9e restored the cluster from a salvaged backup. Its later backups have no `lost_packs`, also after an upgrade.
- **Cause:** That release recorded the salvaged frames as an intact pack, and nothing for the rest.
- **Suggested fix:** Check every manifest's chunks during a backup, as `snapws verify` does. No fix was tried.
- **Test:** `TestSalvagedLossOfAnEarlierRestorePassesBackupVerify` in `test/backup`, as an expected failure.
