# `backup verify` fails although no retained file needs the lost part

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** Restore a salvaged backup, fork the damaged workspace, delete the source, and delete the damaged file in the fork.
  After the retention and `gc`, `verify` passes, but each new backup has `lost_packs`, and `backup verify` exits 1.
- **Cause** (from the code): The fork pins a whole generation of its hidden base, so collection keeps the [lost part](restore-forgot-a-salvaged-loss.md). `verify` checks only the files that can be read through the fork.
- **Closed by:** `backup verify` [walks the retained manifests](earlier-restore-hides-a-salvaged-loss.md). The backup still lists the pack, which the hidden base references.
- **Test:** `TestBackupVerifyIgnoresALostPackThatNoRetainedFileNeeds` in `test/backup`.
