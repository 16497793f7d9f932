# A mount overwrote a commit after a majority returned with older disks

**Status.** Fixed, with format version 5.

**Found by** an independent tester (a model).

**Symptom.** A mount committed generation 2. Two of three nodes returned with older disks, and the healthy cluster acknowledged another generation 2. The first mount then replaced that file with exit 0.

**Cause.** A mount names its own commits by number. Only a restore or `declare-lost` starts a new cluster epoch, which makes it compare IDs. Here nothing told storage of the loss, and the mount's pin survived.

**Fix.** Each commit has the number and ID of the newest generation that its mount has shown or committed. Storage refuses a mismatch as `history_lost`, and the executor fences the mount.
The newest generation, and not the last commit, also covers a live rebase onto a lost generation, and a resumed checkpoint.

**Cost.** 23 bytes and one point read per commit. An executor of release 6d97976 sends no ID, and is not protected.

**Test.** `TestMountOfARolledBackCommitIsFenced`.
