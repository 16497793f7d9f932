# Without root, a fault could copy a data directory that did not exist yet

- **Found by** a run of `go test ./...` without root on a busy machine.
- **Symptom.** `TestPromisesHoldWhileTheClusterGrowsAndShrinks` and `TestBackupsRestoreUnderFaultsAndMembershipChanges` failed in `cp`.
- **Cause.** The fault stopped a joining node before it had created its data directory. With root, that directory is the mount point of its disk.
- **Fix.** The suite creates the directory in both cases. The product is unchanged.
- **Cost.** None.
