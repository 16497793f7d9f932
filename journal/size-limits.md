# Limiting what a run can write

[The pool](pool.md) has replaced the volumes that this entry describes.

One run could fill the executor's disk, after which every other run's commit gave `no_space`. A run that used up the inodes kept the executor from starting.

| option | verdict |
| --- | --- |
| Project quotas | The cheapest, but they depend on the kernel and on how the data directory was formatted. The test kernel has none. |
| tmpfs | Changes would not survive a reboot. |
| Poll the upper directory | Nothing makes an open file's writes fail with `ENOSPC` afterwards, and nothing holds while the executor is down. Rejected on paper. |
| A fully allocated ext4 image for each mount | Never loses a write, but only three mounts of the default limit fit. |
| **A sparse ext4 image for each mount, created ahead in a pool** | Chosen. Reusing the images [kept purged content](bugs/purged-content-in-reused-volume.md); the costs below were measured with reuse. |

A balloon file would set the limit within a volume at the cost of touching every block group. ext4's `reserved_clusters` setting does the same with one write, binds root,
and counts buffered writes. That makes it cheap enough to divide the disk's free space among the volumes many times a second.

## Cost

`BenchmarkRun` and `BenchmarkSizeLimit` in `internal/executor/snapshot/backends`, on 32 cores at a load of 35 to 55 from other jobs. The data directory was an ext4 **without a journal**, which favors the first column.
These are medians of one invocation each, not of alternating ones, so differences below a factor of two are within the noise.

| | no limit | volume |
| --- | --- | --- |
| mount, ms (300 runs) | 6.4 | 3.3 |
| edit seven files, ms | 4.6 | 2.6 |
| capture, ms | 1.4 | 1.6 |
| processor time of the process for each run, ms | 33 | 30 |
| copy up 64 MB, ms | 64 | 77 |
| write 512 MB and sync it, ms | 479 | 504 |
| 100 synchronous writes, ms | 150 | 447 |
| burst of 150 mounts, ms | 91 | 169 |
| burst of 1,500 mounts, ms | 338 | 2,122 |

A burst outruns the four spare volumes, and pays for creating the others. The processor time leaves out the kernel's loop and journal threads.

## What went wrong

- **The smallest journal made an install of 50,000 files slow.** Five variants ran at the same time: 8.6 s without a limit, 18.9 s with a journal of 4 MiB, and 5.6 s with one of 32 MiB.
  The first guess was `inode_goal`, which keeps a volume's inodes together; without it the times were 17.4 and 5.7 s.
- **Preallocating the start of every image** took 1.8 MB for each of 150 mounts even under a cap. It now begins when the disk has little room.

## Overcommit

A loop device turns a full backing disk into I/O errors for writes that ext4 has already accepted. Equal shares of the free space prevent that, but would refuse a large write
beside 1,500 idle mounts. So only the last 4 GiB are divided strictly, and above that each volume may take a quarter, since the shares shrink faster than runs write.

The cache allocates a whole segment at once, so it first takes those bytes out of the shares.

## Detecting a lost write

Shares cannot stop another program from taking the space at once. Preallocation and an emergency file cover light runs. For the others the loss must be detected.
At first only ext4's warning counter showed it, which is in memory: after a reboot a file of 32 MiB had its size, read as zeros, and was committed.

| option | verdict |
| --- | --- |
| The executor records the counter | It may be down, and the disk is full. |
| Refuse every mount after a reboot | A plain reboot must leave changes committable. |
| **`data_err=abort` with `nodioread_nolock`** | Chosen. The kernel stores the error in the journal's superblock, which is allocated already. |

With ext4's default, `dioread_nolock`, the journal commits a file's size without waiting for its data, so a power loss could come between the two.
The first version read only the counters, and missed the loss in two of five runs on a loaded machine. It now also reads the superblock's error flag, which stays set.

**This loss is an open fault, and the fault suite reports it.** With 70 faults, seed 1 once filled an executor's disk under a large edit, and that mount's volume turned read-only.
The workload accepted that for a while, if the executor then reported the loss. That taught it to accept a known fault, so it no longer does.
A fix has to allocate a volume's blocks before ext4 accepts writes to them, or limit sizes without a volume where the file system has project quotas. See [the bug](bugs/full-disk-loses-writes-of-a-volume.md).
