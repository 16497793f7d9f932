# A pool that relocates nothing

Testers, which are models, found twelve bugs in [the pool](pool.md). Most had one of two causes.

- A purge balanced the metadata, and a shrink moved block groups. Btrfs treats a relocation like a snapshot: each later overwrite is copied, and needs space that nobody reserved.
  That [lost writes](bugs/purge-loses-accepted-writes-of-a-full-pool.md) in a full pool, counted overwrites twice, and blocked growth for seconds.
- On Linux 6.1 a full pool [aborted](bugs/full-pool-aborts-on-an-older-kernel.md).

## Erasing

The balance existed because `FITRIM` skips the free blocks from which metadata is being allocated, and those have link targets. `FITRIM` also misses
[old content under a preallocated extent](bugs/purged-content-stays-under-a-preallocated-file.md), and its holes must be allocated again.

| option | verdict |
| --- | --- |
| Give new mounts a new image, and delete the old one with its last mount | A mount that stays for days delays the purge for days. Not built. |
| Overwrite a layer's files before deleting them | Every run pays, and it misses what the run itself deleted. Not built. |
| Trim, and move the metadata's allocation with a scrub | Nothing shows whether it moved. Not built. |
| Freeze the file system, read its trees, and zero the rest of the image's file | Built, in commit e7f261b, and removed: see below. |
| **Trim, overwrite the free tree blocks through Btrfs, and replace the extents that have unwritten blocks** | Chosen. |

After the trim, the executor lists the free tree blocks from the extent tree, and reads each in the image's file. While one is neither zeros nor newer than the trim, it creates and deletes
long links, so that Btrfs itself overwrites it. The executor never writes to the image, so no race can harm a layer.

A data block is *suspect* if it has other bytes than zeros after the first trim, and is no live file's written content. It stays so until it is zeros, has changed, or is such content.
The erasure ends when none is left. Later preallocations do not prolong it: a first version waited for all of them, and under a stress test never ended.

### Replacing an extent

No trim reaches a suspect block in an extent that is in use: a preallocated one, or the rest of one whose file was shortened.

| option | verdict |
| --- | --- |
| Wait until the run writes or deletes the file | The first design. It is unbounded beside a mount that stays for days. |
| Zero the blocks in the image's file, or punch and preallocate the file's range again | Each can overwrite a concurrent write of the run. A lease would exclude that only for a closed file, and expires while the executor is paused. Not built. |
| Dirty the pages through a mapping | It changes the modification time, and races with direct I/O. Not built. |
| Snapshot the subvolume, which stops writes in place, and then zero the blocks | It would also reach beyond a file's end. But every later overwrite in that layer would be copied, as after a relocation. Not built. |
| Mount with `discard=sync`, so that no free block has content | A loop device discards by punching holes, so the image would no longer be allocated. Not built. |
| **Copy the file's ranges, and switch the file to the copy with `FIDEDUPERANGE`** | Chosen. The kernel compares and switches under the file's locks, and changes no timestamp. |

The range is cloned first. While the clone exists, Btrfs writes each changed block elsewhere, so a block either still equals the copy or has left the extent, and one pass suffices beside any writer.
The layer's quota is raised by the extent's size meanwhile. After a kill, the mount is charged for both extents until the next executor has finished the replacement.

The first version wrote the whole copy before it switched the file. The test that kills the executor then found the mount over its limit for good: 4 MiB of the file kept a copy of 12 MiB.
Each piece of 4 MiB is now an extent of its own.

On a development cluster, three runs preallocated, truncated, punched, mapped and wrote their files, also with direct I/O, and compared them with a model. Eight purges beside them, on ext4 and XFS and three with a kill
of the executor, each left no marker. No file differed, and `btrfs check` found nothing. Of 25 copies of an image that were taken at random moments of an erasure or just after it, each had every synced write.
Only Linux 7.3 was tried.

### The freeze

It erased preallocated blocks too, in bounded time, and passed a stress test with `btrfs check` on ext4 and XFS, in which a write waited at most 1.1 s. But a freeze outlasts its process.
The eraser was therefore a child process, and the next executor thawed the pool. A tester, which is a model, then killed both at once, as a container's end does. A thread of the executor was waiting
for the frozen pool, which no signal interrupts. So the process never exited, kept its lock, and no next executor started: every run's writes hung until a reboot.
Keeping every thread of the executor out of a frozen pool cannot be proven, since even closing a descriptor can start a transaction.

## Shrinking

The pool cuts off its unassigned end, which moves nothing. That alone was the first version. But Btrfs allocates from its oldest block groups, so on an executor that always has a mount,
one group near the end stays in use, and one burst would keep the disk from the cache for good.

| option | verdict |
| --- | --- |
| Give new mounts a new image | The old one keeps its peak size beside a long run, and a full disk has no room for the new one. Used only once an image has no layer. |
| **Preallocate the excess for a ballast file, and punch its ranges out of the image's file** | Chosen. No layer can get those blocks, so every reachable block stays allocated. |

The ballast is never released. Growth continues at the image's end, and an image whose ballast reaches 1 TiB takes no new layers.
With 100 MiB of files left of a peak of 2,832 MiB, the file keeps 784 MiB. The first attempt kept 1,168 MiB, because it added a whole block group to the headroom.
Before that, one large `fallocate` made Btrfs create new block groups and left 570 MB free in the old ones, so the ballast now has extents of 8 MiB.

## The quota on older kernels

The testers' guess was that content takes all unassigned space and leaves metadata none. That alone would abort on every kernel, and 6.12 and 7.3 gave only `ENOSPC`.
As remembered from the source, and not traced: Btrfs overcommits metadata against a counter of unassigned space, which a resize did not raise before Linux 6.7.
The pool grows from 48 MiB, so the counter wraps below zero, and no reservation fails any more.

| option | verdict |
| --- | --- |
| Mixed block groups, which never overcommit | They need nodes of 4 KiB, which cannot hold the longest link target. |
| A parent quota group on every kernel | A full disk would give `EDQUOT`, like a run's own limit, and withhold 12% of the pool where nothing needs it. |
| **A parent quota group before Linux 6.7** | Chosen. On Debian's 6.1.197 under QEMU, the pool aborted after 37 s without it, and gave only `EDQUOT` for the test's 100 s with it. |

The quota withholds one block group of content, and a margin for metadata. It holds while the executor is down. Metadata cannot use the gaps that deleted content leaves,
so the running executor also closes the quota while the space that metadata can reach is below that margin. A stopped executor on such a kernel lacks this second guard.
