# A pool that relocates nothing

Testers, which are models, found twelve bugs in [the pool](pool.md). Most had one of two causes.

- A purge balanced the metadata, and a shrink moved block groups. Btrfs treats a relocation like a snapshot: each later overwrite is copied, and needs space that nobody reserved.
  That [lost writes](bugs/purge-loses-accepted-writes-of-a-full-pool.md) in a full pool, counted overwrites twice, and blocked growth for seconds.
- On Linux 6.1 a full pool [aborted](bugs/full-pool-aborts-on-an-older-kernel.md).

## Erasing

The balance existed because `FITRIM` skips the free blocks from which metadata is being allocated, and those have link targets. `FITRIM` also misses
[old content under a preallocated extent](bugs/purged-content-stays-under-a-preallocated-file.md), and punches gigabytes of holes before they are allocated again.

| option | verdict |
| --- | --- |
| Give new mounts a new image, and delete the old one with its last mount | A mount that stays for days delays the purge for days. Not built. |
| Overwrite a layer's files before deleting them | Every run pays, and it misses what the run itself deleted. Not built. |
| Trim, and move the metadata's allocation with a scrub | Nothing shows whether it moved, and preallocated extents remain. Not built. |
| **Freeze the file system, read its trees, and zero the rest of the image's file** | Chosen. |

The eraser takes the tree blocks from the extent tree, and written content from the files' extent items, with `BTRFS_IOC_TREE_SEARCH_V2`. A preallocated range is neither.
It reads everything before the freeze, and then only the leaves that changed since, so a freeze does not grow with the number of files. A block that was in use at any time during
the erasure has no ended layer's content, so the union of the passes is enough. `SEEK_DATA` skips what an earlier purge has zeroed, and `FALLOC_FL_ZERO_RANGE` keeps the blocks allocated.

A freeze outlasts its process, and the pool is in no mount table, so no operator could thaw it. The first design froze in the executor, where a kill or a pause would have stopped every run's writes.
The eraser is therefore a child in its own session. If both are killed, as with their container, writes wait for the next executor, which thaws the pool.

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
