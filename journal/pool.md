# One allocated pool for writable layers

Release 53cc2b5 gave each mount [a sparse ext4 volume](size-limits.md). That [lost accepted writes](bugs/full-disk-loses-writes-of-a-volume.md) on a full disk,
[lost a synced overwrite](bugs/fdatasync-after-copy-up-is-lost.md) after a copy-up, refused `O_DIRECT` writes of 512 bytes, and could not always rebase a full mount.
A write is safe only if its block is allocated, and only shared space can be allocated for thousands of mounts.

| option | verdict |
| --- | --- |
| XFS pool with project quotas | The fastest below, but the test kernel has no XFS quotas, and a file's owner can leave its project. |
| An allocated XFS volume for each mount | It must allocate the whole limit, or fail ordinary work like the window that the bug's entry records. Not built. |
| Btrfs pool with simple quotas | No faster here than quota groups, and needs Linux 6.7. |
| **Btrfs pool with a quota group for each mount** | Chosen. The quota binds root, counts metadata, and holds without the executor. It gives `EDQUOT`. |

## Measurements

All are from 32 cores at a load of 150 to 390 from other jobs, so only ratios above two count. First, without the executor: milliseconds to create 10,000 small files on a new file system on a loop device, two runs each.

| file system | 1 GiB | 4 GiB | 16 GiB |
| --- | --- | --- | --- |
| ext4 | | 678 to 936 (four runs) | |
| XFS | | 269, 292 | |
| Btrfs, no quota | 6,076, 6,870 | | |
| simple quotas | 6,414, 8,816 | | 1,204, 1,161 (nodes of 8 KiB) |
| quota groups | 6,013, 7,849 | 3,496, 2,457 | 816, 1,369 |
| **quota groups, nodes of 8 KiB** | 4,468, 4,593 | 2,167, 1,706 | 1,143, 1,347 |
| quota groups, nodes of 4 KiB | 1,703, 2,071 | | |

The first guesses for the slowness were the quotas and the cap on dirty pages. Neither matters. Free space and node size do, which fits Btrfs reserving whole nodes for each dirty file out of its unassigned space.
Nodes of 4 KiB cannot hold the longest link target.

Through the command line, with a headroom of 1 GiB and nodes of 16 KiB, the two builds alternating: median and range in milliseconds, of 3 to 30 runs.

| | 53cc2b5 | pool |
| --- | --- | --- |
| warm mount | 138 (35 to 3,739) | 91 (26 to 268) |
| commit of five files | 154 (40 to 404) | 157 (44 to 488) |
| create 10,000 files | 1,228 (1,113 to 1,434) | 7,101 (6,898 to 11,965) |
| 100 synchronous writes | 4,157 (508 to 5,426) | 757 (122 to 3,306) |
| write 900 MiB; then sync it | 480; 860 | 625; 146 |
| commit of one file, beside a continuous writer | 133 (40 to 328) | 261 (102 to 631) |
| commit of 300 files, beside it | 188 (63 to 434) | 541 (73 to 887) |

The last two rows are the price of sharing a file system. The pool's dirty pages are capped at 256 MiB to bound it.

## Size

Allocating the whole disk would starve the cache, so the pool keeps a headroom and grows online. In `BenchmarkGrowth`, a buffered writer of 3 GiB did not outrun a headroom of 128 MiB.
One `fallocate` beyond the headroom fails. A stopping executor leaves at least 1 GiB, because nothing grows the pool until it returns.

## What went wrong

- **Tests filled a disk of 70 GB in two minutes.** Each fixture took a sixteenth of what was left, and kept it through a mount that it had left open. Tests without a disk of their own now use `--sparse-pool`,
  and the executor truncates an image that it deletes.
- **Each subvolume has its own device number,** so the rule "one `syncfs` for each device every 10 s" would have synced the pool for every new mount. The pool needs no such call: no other program's error can be pending on it.
- **A live rebase failed with `EDQUOT`** although its data fitted. A quota counts whole tree nodes for each new file until the transaction commits, and a writer retries only once. Staging now gets 128 KiB for each entry.
- **A failed Btrfs may give no new mount,** not even a read-only one. Its mounts then stay unrecovered, readable and discardable.
- **`fstrim` would deallocate the pool,** so it is in no mount table. A purge trims it on purpose, and allocates the holes again at once.
- **`mkfs.btrfs` fails** if any mounted loop device of the machine is being detached, and a fresh machine lacks it: there an executor used the copy backend, and a warm run took 180 ms.
  So the executor writes a template of 9 kB with new UUIDs, sizes and checksums.

## Details

[The manual](../docs/size-limits.md) has the rules. These hold too:

- The file takes 48 MiB until the first mount, and at least 256 MiB from then on. It returns the space of ended mounts within about 30 s.
  The headroom takes at most half of the space beyond the reserve.
- A sync of the pool waits for all of its mounts' writes. With Linux 6.2 and a writable `/sys`, the executor bounds those at 256 MiB.
- If Btrfs turns read-only, new mounts go to a new pool. An executor that has overlay mounts and cannot make a pool serves them, and refuses new writable ones.
