# A power loss deleted a resumed mount, or on Btrfs a new one with synced files

**Found by** independent testers (models).

**Symptom.** After the reboot the mount was `not_found`, and the executor had deleted its files. A resumed checkpoint may have been deleted by then.

**Cause.** The step that publishes a mount, a change of its record or the rename of its copy, was not synced. On ext4 and XFS the run's first `fsync` persists it; on Btrfs it does not, and a resumed mount has work before any.

**Fix.** That step is synced for a mount that starts with changes, and for every mount on Btrfs, F2FS and ZFS.

**Cost.** One `fsync` for such an overlay, and a `syncfs` or two for such a copy; not measured.

**Tests.** `TestResumedMountSurvivesAPowerLoss`, `TestSyncedFileOfANewMountSurvivesAPowerLoss`.
