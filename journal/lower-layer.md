# What lies under the overlay

A run needs a private, exact tree in a time that does not depend on its size. Copying 80,000 files takes about a second on eight cores, and 2 GB per run.

## Options

Throwaway prototypes on 8 cores of a shared AMD EPYC VM (Linux 7.3, ext4 without journal or reflink): 80,000 files, 6,000 directories, 2 GB, already in local files. Medians of three, in ms.

| | plain directory | composefs style | **EROFS over segments** | FUSE over segments | copy, no overlay |
| --- | --- | --- | --- | --- | --- |
| first mount, wall (CPU) | 1,066 (7,290) | 1,276 (8,633) | 516 (701) | 125 (153) | 941 (5,941) |
| mount 20 files later | 4.6 | 821 | 2.8 | 9.3 | |
| mount 2,000 files later | 57 | 1,090 | 23 | 9.6 | |
| 150 concurrent mounts | 29 | 35 | 53 | 51 | |
| `stat` walk of a new generation | 1,297 | 1,930 | 1,462 | 4,189 | 459 |
| first full read, one thread | 6,161 | 6,482 | 7,699 | 22,671 | 5,394 |
| ripgrep in a fresh mount; again | 590; 371 | 646; 352 | 606; 371 | 451; 397 | 273; 315 |
| page cache, in workspace sizes | 1 | 1 | 2 | 2 | 1 per run |
| evict | 9,622 | 10,144 | 957 | 1,581 | 11,982 |
| run survives the daemon's death | not tried | not tried | yes | no | |

The first two columns and the last include writing the 2 GB. A plain directory is a close second: one copy in the page cache, against an inode per file and slow eviction.
Direct I/O halves EROFS's page cache, and makes the first read 3.5 times slower. EROFS is the default, FUSE serves `--lazy`, and the copy serves executors without privilege.

## Writing the images

The plan was go-erofs 0.3.1. Its writer refuses a file whose ranges lie on more than one device, and a file with one changed chunk always spans two segments. It also indexes a
scattered file per 4 KiB instead of per chunk. The subset that snapws needs is under 300 lines, so package `erofs` writes it. The kernel, go-erofs's reader and `fsck.erofs` check the output
with 80,000 names in a directory (the readers only), names of every length, links of up to 4,095 bytes and 300 devices. That still missed one fault, which a library would not have had: [erofs-last-name.md](erofs-last-name.md).

A first mount of the 80,000 files now takes 148 ms, against 2.3 to 2.7 s for the download before it, so building the image during the download was not attempted.

Layers are mounted but attached nowhere, over unlinked files. They do not leak into sandboxes' namespaces, do not block deleting the data directory, and need no recovery: an overlay holds its own reference.
Each image has a random UUID, because an upper directory keeps file handles of its first lower layer, which must not match other inodes after a reboot. An owner is an idmapped clone of the layer, so all owners share one image.

## From one delta to a stack

The first design had one delta over a base, and rebuilt the base once the deltas had together cost as much as a rebuild. That is optimal for total work, and wrong for latency: the delta grows with the square root of the
workspace, and finding it took 7 ms of CPU per mount. Now a mount writes only its difference from the last one, and layers of similar size are merged in the background.

`BenchmarkRun`, in which every mount is 20 files newer than the last. Median and p99 of 200 mounts in ms, three alternating rounds, with a load of about 150 on 32 shared cores:

| | 2,000 files | 80,000 files |
| --- | --- | --- |
| one delta (commit 63684a0) | 5.8, 7.8, 7.7; p99 27 to 34 | 14.2, 15.4, 16.4; p99 63 to 82 |
| stack | 2.4, 6.9, 5.9; p99 16 to 31 | 4.5, 5.7, 5.2; p99 19 to 22 |

At a load of 50, a 3.0 ms mount divides into 1.2 ms for the delta (0.4 creating its file, 0.4 mounting it), 0.7 for the overlay, 0.4 for the private directory and 0.2 for attaching.
Most of that is ext4 allocating about eight inodes. The aim was 2 ms, which only a mount of an unchanged generation meets (1.9 ms). Preparing directories and image files in advance could save up to 0.8 ms, and was not built.

[warm-path.md](warm-path.md) has two later changes: small layers are replaced instead of stacked, and layers hold no manifests.

## Other shapes

The same benchmark, medians of 300 in ms, three rounds. The load varied between 150 and 390, which explains the outliers; no quiet machine was measured.

| overlay | mount | capture | unmount |
| --- | --- | --- | --- |
| 2,000 files | 16.1, 4.7, 3.1 | 3.3, 1.2, 1.0 | 24.8, 6.2, 5.0 |
| 80,000 | 16.3, 4.9, 5.2 | 6.8, 2.2, 2.5 | 27.8, 8.5, 8.6 |
| 80,000 in one directory | 12.6, 3.5, 4.7 | 1.3, 0.8, 0.8 | 11.5, 5.2, 5.5 |
| 800,000 | 5.2, 4.6, 17.9 | 2.5, 2.5, 8.4 | 7.1, 9.6, 24.3 |
| 80,000, 500 other mounts open (one round, load 390) | 9.7 | 3.2 | 15.3 |
| 80,000, loop devices (one round of 100) | 14.7 | 1.8 | 6.8 |

Single runs of `BenchmarkLargeChanges` at a load of 200 to 800, in seconds. They show the growth with size, not the speed.

| overlay | first mount | capture after renaming the whole tree | capture of 50,000 new files |
| --- | --- | --- | --- |
| 2,000 files | 0.08 | 0.08 | 5.1 |
| 80,000 (four runs) | 0.2 to 0.4 | 0.7 to 1.8 | 1.5 to 3.0 |
| 80,000 in one directory | 0.9 | 0.9 | 2.5 |
| 800,000 | 1.9 | 4.8 | 2.6 |

Unmounting after those 50,000 files took 1.7 to 6.6 s, and once 90 s, while other executors synced the same disk; the blocking call was not identified.
On the copy backend, at a load of 160 to 370, a mount took 0.4 s for 2,000 files and 6.7 s for 80,000, a capture 0.08 and 1.8 s, and an unmount 2.1 and 5.4 s; its search for users reads every process's descriptors twice.
Large changes and 800,000 files were not measured on it.

A 3 GB file mounts in 4 ms on the overlay and 2.0 s as a copy. Appending a byte to it took 18 s on the overlay, which copies and syncs the whole file, and 3 ms on the copy; hashing it took 110 to 170 ms.
A file below 2,000 directories is captured in 170 to 300 ms.

## Reading, and lazy mounts

Through the command line on a development cluster with one storage node, the 2 GB tree, `rg -j8`, in ms. The lazy columns are three rounds at a load of 45 to 60. The complete and plain columns are one round at that load;
three more at a load of 150 to 200 were up to ten times slower for all columns alike.

| | plain directory | complete, cold | complete, second mount | lazy, cold | lazy, all chunks local |
| --- | --- | --- | --- | --- | --- |
| mount | | 2,673 | | 735, 629, 636 | 27, 32, 38 |
| then 100 scattered files | 13 | 29 | | 1,230, 803, 1,296 | 109, 86, 119 |
| then ripgrep | 244 | 1,274 | 596 | 6,372, 5,461, 4,985 | 4,905, 4,898, 4,923 |
| ripgrep again | 294 | 476 | 430 | 436, 447, 429 | 421, 412, 412 |

Lazy wins a cold sparse run, 1.4 to 2.0 s against 2.7 s even on loopback, and loses any run that reads everything, because each file costs a round trip to the executor. So it stays an option.
Its second pass first took 2,000 ms: go-fuse answers `FLUSH` with success by default, so the kernel sent one on every `close`. Answering `ENOSYS` stops that.

Ripgrep misses its targets of 2 and 1.25 times a plain directory. `BenchmarkRead` (medians of three, load 40 to 100) gives 420 ms for the plain tree, 1,283 on a new image (3.1 times), 662 for a new mount of a used image (1.6 times)
and 499 to 543 for a second pass (1.3 to 1.4 times 394). In a first pass 31% of the samples are overlayfs and EROFS lookups, which create two inodes per file, and 25% fill the image's page cache from the segments.
Only a plain lower directory would avoid the second part.
