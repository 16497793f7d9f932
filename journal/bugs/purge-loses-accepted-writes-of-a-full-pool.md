# A purge lost the accepted writes of a full pool

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** During the purge of an unrelated workspace, a run's `fsync` failed for overwrites that had returned, and every mount was `base_damaged`.
  With room to spare, overwrites counted twice against the size limit instead, and writes got `ENOSPC` during a purge or a shrink with gigabytes free.
- **Cause:** The purge's balance and the shrink relocated blocks. Btrfs then copies each overwrite, without a reservation, and allows no resize meanwhile.
- **Fix:** [Nothing is relocated.](../pool-without-relocation.md)
- **Cost:** A purge writes some metadata.
- **Test:** `TestOverwritesNeedNoSpaceAfterAnErasureOrAShrink` and `TestErasureBesideWritersKeepsTheirContent`.
