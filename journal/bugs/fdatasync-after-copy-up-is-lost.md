# A power loss undoes a first in-place write despite `fdatasync`

**Found by** an independent tester (a model). **Closed:** every new overlay lies in [the Btrfs pool](../pool.md), with a quota only if it has a size limit.
So the overlay backend now needs the pool. Keeping a plain upper directory where Btrfs is missing would have kept the bug there. An open mount of an earlier release moves to the pool at its next rebase.

**Symptom.** On an overlay, a run overwrites part of a base file and calls `fdatasync`, and the power fails at once. The file has its base content, and `commit` exits 0 without a change.
An upper directory on ext4 is affected. A plain overlayfs on XFS or Btrfs kept the write.

**Cause.** A plain overlayfs on ext4 does the same. A copy-up syncs the new file and then links it, or removes its metacopy attribute. An overwrite allocates no block,
so ext4's `fdatasync` commits no transaction, and that last step waits for the periodic journal commit, up to 5 s later. `fsync` commits it, and so does `fdatasync` after an append.

**Failed attempts.** Each option ran on a plain overlayfs over a loop device with a volume's features and options, on Linux 7.3. The cases were an overwrite at the root, in a subdirectory,
after `chmod` and after a rename, and one synced by `msync` or `O_DSYNC`. The times are medians of three runs on 32 cores at a load of 100 to 300 from other jobs, so only large ratios count.

| option | still lost | create 10,000 files, s | 1,000 copy-ups, s | write and sync 128 MiB, s |
| --- | --- | --- | --- | --- |
| none | all | 2.5 | 7.6 | 0.25 |
| ext4's `dirsync` | after `chmod` or a rename | 53 | 10.6 | 0.21 |
| `dirsync` and overlayfs's `fsync=strict` | none | 53 | 10.8 | 0.27 |
| ext4's `data=journal` | none | 3.3 | 11.9 | 4.3 |

- `data=journal` was also built into the executor, where it passed the tester's script, and caused a wrong result of its own. A run wrote 2,000 bytes in two calls, with another file's `fsync` between them.
  After a power loss, `commit` saved the first 1,000 bytes. Without the option the file is empty and is refused: the check for torn files relies on delayed allocation. `TestMountOfAStoppedVolumeCanBeDiscarded` failed too.
- `dirsync` commits the journal for each creation, deletion and rename. With `fsync=strict`, which older kernels lack, it covers every case on a volume. Without a size limit, only the operator can set `dirsync`.
  `dirsync` alone was built into the executor, where it kept the plain overwrite. It was not kept: `TestMountsUseLittleDisk` then failed, with 579,092 bytes for a mount against a limit of 196,608, and the other cases stay open.
  On a plain ext4 over a loop device, at a load of 90 to 150, copying a tree of 12,802 entries took 30 to 31 s in place of 0.9 to 2.6 s, and deleting it 36 to 72 s in place of 0.3 s (two runs each).
- `fsync=strict` alone, ext4's `fast_commit`, and `chattr +S` on the work directory each lost the plain overwrite. `chattr +j` on it was refused, and is untested.

**Test.** `TestFdatasyncAfterACopyUpSurvivesAPowerLoss` in `test/fault`.
