# What the kernel does not tell by itself

Each fault here gave exit code 0 and a wrong result. All were tried on Linux 7.3.

## Short reads of a file-backed image

Without Linux commit eade54040384, EROFS pads a short read of its device with zeros and caches them, and killing a reader causes such a read.
A prototype with the same mount construction saw that in 2 of 60 trials on 6.16.3, 3 of 60 on 6.18.15, and none of 60 on 7.2.12.
A version number does not tell whether a distribution has the fix, so the startup probe reads a file that is longer than its device, and takes loop devices unless that fails.
The executor's probe has not run on an affected kernel; its test substitutes a file of zeros.

## Repeated stat data

An EROFS inode has one timestamp, and its number is its position in the image. Two images of similar trees so gave a file with other content, and equal size and time, the same stat data.

| option | verdict |
| --- | --- |
| another change time | The format has no field for it. |
| random padding before the inodes | Every bit of randomness doubles the bytes written. |
| **a hole of random size before the inodes** | One more block and one more write for each image. Two images start at the same number with a probability of 1 in 33 million. Chosen. |

The root's number must fit 16 bits, so a copy of it precedes the hole. Numbers stay below 2^32, for the file handles of older kernels.

The copy backend has the fault in another way: ext4 with a journal gave the next copy inode 13 again, in the same second. The first test missed that, because it ran on an ext4 without a journal.
Waiting for the next second would slow every mount after a same-size edit. So the executor remembers two seconds of stat data, and writes an ambiguous file again while it holds the first inode open.
Two executors do not share that memory.

## Inode numbers in JavaScript

With `xino=on`, overlayfs puts the layer's number in the top bits, so the base's numbers are above 2^63, where doubles are 2,048 apart. A base file keeps its number when it is linked.
Two linked neighbors had 9223372039853848064 and 9223372039853848067, which Node compares as equal. Files that the run creates have small numbers.

| option | verdict |
| --- | --- |
| `xino=off` | Files get their layer's device number, and `du -x` skips them. |
| inodes 64 KiB apart | One page for each inode: 330 MB for 80,000 files, instead of 11 MB. Not built. |
| a link count of 2 in the image, so that a copy-up takes a new number | Every base file would claim several links. Not built. |

`du -x` was kept, and linked base files are a stated limit.

## Shared mappings

On tmpfs a page that was read through a writable mapping takes writes without a fault, so no timestamp changes, and the stat cache hid the write. There every pass now hashes every file that it walks.
A list of file systems is not enough, because a container's root says only that it is an overlay. So a type other than ext4, XFS, Btrfs or tmpfs is tested with one file. Watching for closed files with inotify would need a watch for each directory of a copy, and was not built.

## Open files

A read lease tells whether a file is open for writing, but it needs `CAP_LEASE` for another user's file, and fails a non-blocking `open` while it is held. `touch` opens files so.

| option | verdict |
| --- | --- |
| scan `/proc` | Its cost grows with the machine's processes, in every commit. |
| hold openers back with a fanotify permission event during the lease | Needs privilege, and a paused executor would block runs. |
| **add and remove a fanotify ignore mask** | The kernel declines the mask if the inode is open for writing. It has no effect on others, and needs no privilege. Chosen. |

It takes 6.1 µs against a lease's 3.2 µs on one thread, and 5.0 against 0.9 µs on eight, because one group has one lock: about 0.4 s of serialized time for 80,000 hashed files.
The manual does not promise the behavior, so it is tested at its first use. A lease remains the fallback, and if that fails too the commit is refused.

## PID namespaces

Refusing to start outside the host's PID namespace would also refuse a container that holds both the executor and its runs, where every check works.
The kernel reports process ID 0 for a caller that the executor cannot see, so only such callers are refused.

## Damage without a timestamp

Verifying every read needs fs-verity or FUSE. Verifying the whole base in each commit costs the size of the workspace. A commit verifies only the chunks that it drops, which are those that an edit read and saved again.
That misses a copy of a damaged file to a new name, which is left to the scrub. The scrub reads with `O_DIRECT`, because a good page in the cache would hide a bad block, and takes each workspace at a time derived from its ID, so a restart does not postpone it.
The copy backend used `copy_file_range` without looking at the bytes, and now hashes each chunk first.

Imports, captures and copies were timed before and after at a load of about 100 on 32 cores. The runs of one version differed by a factor of up to seven, so they show nothing.
