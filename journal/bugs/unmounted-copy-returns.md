# A power loss brought an unmounted copy back without its record

**Found by** an independent tester (a model).

**Symptom.** The copy was on another file system than the data directory. After `unmount` and a power loss it was at its path again, no command listed it, and a purge reported an empty `remaining` (Q5).

**Cause.** The removal of the record could reach its disk before the removal of the copy.

**Fix.** Unless the copy went to the data directory's trash, its parent is synced before the record is removed.

**Cost.** One `fsync` for each such unmount or rebase; not measured.

**Test.** `TestUnmountedCopyStaysRemovedAfterAPowerLoss`.
