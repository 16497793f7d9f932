# Inode numbers that JavaScript can tell apart

With `xino`, overlayfs shows all files on one device, and puts each lower file system's index into the top bits of its inode numbers. Base files were therefore above 2^63, where a float64 has steps of 2,048.
An EROFS inode's number is its position in units of 32 bytes, so Node saw one number for hundreds of files, and a walker that detects cycles skipped most of a tree without an error.

| option | verdict |
| --- | --- |
| `xino=off` | Small numbers, but files and directories have different devices, and `du -x` skips every base file. |
| Metacopy stubs in the pool, over a data-only image | Small numbers. But it creates a real inode for each entry of each image, which [the pool](pool.md) does slowly. Not built. |
| Inodes 64 KiB apart in the sparse image | Works on every kernel, and costs a mount nothing. Each inode takes a block: 8 GB for the largest workspace. |
| 63 empty lower file systems, and inodes 1 KiB apart | More file systems take more of the top bits, so the first one's numbers are below 2^58. Each mount stacks 64 more layers. |

The last two are built (`overlay/padding.go`). A base of at least 4,096 entries is padded, unless the kernel needs loop devices. Deltas and small bases take a block for each inode.

- Overlayfs numbers file systems from the top, where the deltas are. So a padded base has an empty directory, which is the top layer. That must be a sibling of the content, because layers may not overlap.
- A read-only mount has its empty upper directory as the first file system, and needs 126 empty ones.
- Each lower file system of each overlay takes one of the kernel's 2^20 anonymous device numbers, which bounds padded mounts at about 15,000 for each machine.

Milliseconds through the command line, median and range, the two builds alternating on 32 cores at a load of 240 to 390 from other jobs. The new build also has the pool.

| | 53cc2b5 | spaced |
| --- | --- | --- |
| first mount of 3,000 files, which are cached (3 runs) | 175 (89 to 282) | 188 (142 to 246) |
| first mount of 80,000 files | 537 (524 to 942) | 674 (551 to 889) |
| warm mount of 80,000 files (30 runs) | 99 (32 to 488) | 90 (21 to 223) |
| first `du` of 80,000 files | 2,875 (2,058 to 4,996) | 2,210 (2,127 to 2,324) |

That load hides the cost of the padding. In the backend alone, with bases of 4,000 and 4,200 files alternating at a load of 400, the fastest of 60 warm mounts took 1.9 and 4.7 ms,
and the medians were equal at 60 ms. The first lookup of a missing name in the root took 11 and 206 µs.
