# Redirecting chunks to their segments

## The problem

Runs that read every file set the p99. A mount that began incomplete read each byte through a [wrapper](wrapper-files.md), a loop device and the device server, and after its download still through the first two.
Later mounts shared that layer. The aim was at most 1.15 times the time and processor time of `--complete`, with the default's three guarantees: no wrong byte if every process dies, no failed read if one dies, and no process after the download.

## Options

| option | verdict |
| --- | --- |
| A mount after the download gets a new image over the complete segments | Built, in commit 6bf65d17. It helps only that mount, builds every layer twice, and loses the pages of the first image. It remains for kernels that fail the probe below. |
| **Redirects above the wrappers** | Chosen. |
| Redirects from the virtual file itself, without loop devices | Not built. The guarantees would then depend on the redirects: a restarted executor would have to take over each image, and nothing tells when the last read with an old index has reached the server. |
| Large files as plain files in a data-only layer | Not built. It is the only design with one copy of each byte, but replaces the cache's format, and a truncated file reads short without an error. |
| fanotify's pre-content events on the sparse segment | Unsafe. Holes read as zeros once every listener is dead. |
| FUSE passthrough | It is chosen when a file is opened, and EROFS opens its devices once. |

## The design

An image has each incomplete segment as two devices: its wrapper, and its own sparse file. Chunk indexes name the wrapper. After a write of the segment, the executor changes
one byte in the index of each written chunk, in the file of the mounted image. Only misses then take the long path.

**Both values of an index stay valid, so no guarantee depends on a redirect.** The executor may end at any moment, and the loop devices switch as before. A mount whose executor restarts keeps the long path for its remaining chunks.

- Linux 7.3 caches an image's metadata where no process can evict it. So the inodes are in a metabox, whose pages `posix_fadvise` drops. It has no name, and is opened by its file handle.
  Without that, a `git status` before the download would leave every index outdated.
- An eviction can wait for every processor. A goroutine makes it, and only if `cachestat` finds a cached page in the range.
- One write of a segment rewrites one range of the image. That is 1.5% of the executor's and the device server's profile in a cold scan.
- The kernel does not promise to follow a change of a mounted image, so the executor tries one at its start. Linux 6.18.44 and 7.3 pass.
- A metabox takes one bit of the inode numbers. The image's random hole now has 8 times finer steps, which more than makes up for that.

## Figures

`BenchmarkColdRun`, alternating, with every byte checked. Wall time and, in parentheses, processor time of four cores, in seconds. *Late* reads after the download in the mount that started it.
*Cached* reads in a new mount then, and *second* does so after the first mount has read everything. "Before" is commit cc0ea3f.

A Xeon with Linux 7.3, 16,000 files and 400 MB, three seeds. The last row also [drops the image's pages](page-cache.md#dropping-the-images-copy).

| | late | cached | second |
| --- | --- | --- | --- |
| before | 0.47 (1.37), 0.45 (1.42), 0.44 (1.39) | 0.47 (1.30), 0.48 (1.53), 0.54 (1.55) | 0.16 (0.50), 0.19 (0.50), 0.16 (0.51) |
| a new image | 0.49 (1.52), 0.65 (1.64), 0.41 (1.32) | 0.25 (0.72), 0.28 (0.72), 0.24 (0.78) | 0.40 (1.11), 0.35 (0.91), 0.33 (0.98) |
| **redirects** | 0.25 (0.81), 0.25 (0.79), 0.25 (0.87) | 0.32 (0.98), 0.27 (0.74), 0.27 (0.85) | 0.20 (0.62), 0.20 (0.61), 0.22 (0.68) |

An idle EPYC with Linux 6.18, 20,000 files and 500 MB, and memory that had been used before. Medians of three, with the range of the cold processor time. All rows but the first include other changes of the download.

| | cold | its range | late | cached | page cache for each byte, cold and cached |
| --- | --- | --- | --- | --- | --- |
| before | 1.36 (3.66) | 3.54 to 3.69 | 0.26 (0.98) | 0.28 (0.96) | 1.48, 2.20 |
| redirects alone | 1.22 (2.89) | 2.87 to 2.89 | 0.26 (1.03) | 0.29 (1.02) | 2.26, 1.15 |
| `--complete` in that build | 1.41 (2.52) | 2.43 to 2.86 | 0.26 (1.02) | 0.30 (1.08) | 2.25, 1.11 |
| **with the drop of the image's pages** | 1.20 (2.95) | 2.80 to 2.99 | 0.30 (1.16) | 0.33 (1.15) | 1.66, 0.55 |
| `--complete` in that build | 1.36 (2.43) | 2.25 to 2.78 | 0.27 (1.07) | 0.27 (0.97) | 1.66, 0.51 |

A cold read takes 0.88 times the time of `--complete`, and **1.21 times its processor time, which misses the aim**. A cached one takes the same path as `--complete`, but measured 1.22 and 1.19 times here, and 0.96 and 0.94 times without the drop; its runs vary by as much.
This processor copies fast enough to hide the wrappers after the download. The Xeon does not.

## A wrong guess: redirects alone made a cold read slower

The device server used to drop what it had served, so a cold read took few new pages. Where those cost 3 s for each GB, that was worth more than the whole detour. The same EPYC with memory that was never used,
30,000 files and 750 MB from a storage node on the same machine, four alternating runs:

| | cold, core-seconds | of which the device server | new memory, MB |
| --- | --- | --- | --- |
| before | 7.7, 7.9, 8.2, 9.4 | 2.5 | 1,290 |
| this build without redirects | 8.2, 9.1, 8.1, 8.6 | 2.6 | 1,350 |
| redirects alone | 9.6, 10.7, 11.1, 10.9 | 1.0 | 1,880 |
| with the drop of the image's pages | 7.9, 8.6, 9.0, 8.7 | 0.8 | 1,350 |
| `--complete` with that drop | 6.2, 7.6, 7.2, 8.8 | | 1,310 |

So **on such a machine a cold read gained nothing**, and a cached one [a third](page-cache.md#dropping-the-images-copy).

## What stands in the way

- New pages are about 4 of those 8.6 s, and 2.5 of them are the segments'. Only a download that keeps no page avoids that, and then every read waits for the disk.
- A reader that is faster than the link reads a very large file wholly through the device server, because its readahead always misses. One such file is a sixth of these trees.
- With cheap pages, `open` is 45% of a cached first read: overlayfs and EROFS each create an inode for every file.

## Faults

`TestWrittenChunksBypassTheirVirtualFiles` and `TestReadsAreExactWhileChunksAreRedirected` check the mechanism against the kernel, and the default mounts of `test/ondemand` use it under kills of each process.
Four cold scans of two generations that shared their segments returned every byte while another process evicted the pages of all images, metaboxes and segments in a loop. In two of them the executor was killed.

Debian's Linux 6.1, under emulation, has neither redirects nor a standby, so only `--lazy` is on demand there. The tests that kill the executor, the device server and readers passed on it.
A longer script of faults under reading runs did not finish there: it timed out several times, once because a killed executor took over 20 s to exit, on a loaded host and for an unknown cause.
Of its five rounds that ran, four passed, and one truncated the cache under a complete mount, which [read zeros](bugs/running-mount-reads-a-damaged-cache.md).
