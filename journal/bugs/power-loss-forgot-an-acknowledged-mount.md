# A power loss forgot an overlay mount that `mount` had acknowledged

- **Found by** an independent tester (a model), 3 times in 42 power losses under load.
- **Symptom.** The power failed within about 5 s of `mount`, before the run had synced anything. After the reboot the mount was `not_found` (M9).
- **Cause.** [An earlier fix](power-loss-deletes-a-new-mount.md) synced the record only where synced data could be lost.
- **Fix.** Every new overlay's record is synced before the reply.
- **Cost.** One `fsync` for each mount. The median of 60 mounts of an empty workspace was 5.1 and 6.3 ms, against 5.3 and 5.4 ms, on a busy virtual machine. A slow disk adds its latency.
- **Test.** `TestAcknowledgedMountSurvivesAPowerLoss`. Without the fix, only its Btrfs cases failed.
