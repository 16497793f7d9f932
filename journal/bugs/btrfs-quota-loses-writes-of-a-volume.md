# A run under a Btrfs quota lost accepted writes

**Found by** an independent tester's script (a model's).

**Symptom.** With the data directory in a Btrfs subvolume that had a limit, a run that wrote past it got `EROFS`, and its volume lost writes.

**Cause.** The shares of the volumes came from `statfs`, which does not show that limit.

**Fix.** `snapshot.GetDiskSpace` bounds the size and the free space by the subvolume's quota group, which it reads from sysfs.

**Cost.** An ioctl or two and up to ten small reads for each rebalance and flush on Btrfs; not measured.

**Not covered.** A limit on a higher quota group, whose members sysfs does not list. It acts like [another program that fills the disk](full-disk-loses-writes-of-a-volume.md).

**Test.** `TestRunUnderABtrfsQuotaLosesNoAcceptedWrite`.
