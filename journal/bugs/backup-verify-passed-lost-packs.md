# `backup verify` passed a backup that restores with unreadable files

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** After `declare-lost`, or with a pack that had no intact copy, `backup verify` printed `Problems found: 0` and exited 0. A restore of that backup had unreadable files.
- **Cause:** It checked only the objects that a backup has, and skipped the packs that its record lists as lost.
- **Fix:** Each lost or partly salvaged pack is a problem. An invalid pack record of the first release is none, since no file can need it. Pruning is unchanged.
- **Cost:** A location fails `backup verify` until its last backup with a lost pack is pruned, also if no retained file needs that pack.
- **Test:** `TestBackupKeepsTheIntactFramesOfADamagedPack` and `TestLostPacksBlockNoProcedure`.
  `TestOverrideUnderLoadLosesNoLaterCommit` had required the wrong exit code 0, and failed in CI with the fix. It now requires exactly the lost packs as problems.
  An independent review (by a model) found that this also accepted lost packs in `TestBackupsRestoreUnderFaultsAndMembershipChanges`, which declares no loss. That test now requires none.
