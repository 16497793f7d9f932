# A running executor missed a second restore of the same backup

- **Status:** fixed.
- **Found by:** a model that read the code.
- **Symptom:** Restore one backup twice at the same addresses while an executor keeps running. A `watch` that started between the restores skipped the reused generations (W6),
  and the executor skipped the purges at reused log indexes (Q4).
- **Cause:** Both restores set the fence index to the backup's log index.
- **Fix:** A restored log starts at the backup's index plus 1 plus a 32-bit hash of the new cluster's ID, and that is its fence index. No attempt failed.
- **Rejected:** Comparing the cluster's ID along with the fence index needs a field in four messages and a new format version, and helps no executor of release ee6ba23.
- **Cost:** The log indexes of a restored cluster have about ten digits. Two restores get the same one with a probability of 2^-32.
- **Not covered:** Bootstrapping again from copies of the same identities, without `cluster init`, makes no new cluster. That is [a majority with older disks](empty-majority-is-not-fenced.md).
- **Test:** `TestSecondRestoreOfABackupEndsWatchesAndListsItsPurges` in `test/backup`.
