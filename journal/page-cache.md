# One page for each byte

## The problem

EROFS copies each byte from its device's page cache to that of its own file. A full read from disk took 2.2 bytes of page cache for each byte, and with [wrappers](wrapper-files.md) a cold one took up to 3.3.
On virtual machines that return free memory to their host, new pages are the largest cost of such a read.

The device server already dropped what it had served, but read it back as soon as the loop devices had switched, for a second image over the complete files. That image also began with no cached page.

## Dropping the device's copy

1. **A switched layer stays.** Through wrappers, a scan after the download takes 0.45 s against a file-backed image's 0.40 s, so a second image gains little. Later mounts share the first, with its pages, and nothing is read back. (That gain was underestimated: see [chunk-redirects.md](chunk-redirects.md).)
2. **A dropper for each layer** polls `cachestat` of its wrappers, and of the large segments that were mostly on disk when the layer was built. It drops a region of 2 MiB one interval after it was found cached.

| option | verdict |
| --- | --- |
| Drop each whole wrapper every 200 ms | 1.51 pages, but 7.3 s of processor time for each GB, against 6.3 to 6.5. The likely cause is that it drops readahead that nobody has used yet. |
| **Drop only the regions that the previous pass saw** | Chosen. |
| Drop segments that were cached before the layer, too | Not built. Their pages are not new, and they serve peers and the next image. |
| `directio` for the image | It is one switch for all devices, and sends every small file to the disk. |

### Costs

- A mount that begins between the end of a download and the switch builds its own image. So does one after the layer's ten idle minutes. Both read from the disk what an earlier scan dropped.
- A cached layer keeps up to nine loop devices for a workspace of up to 8 GB.
- A peer that fetches a dropped region makes this executor read its disk.

### Result

On Linux 6.18, which has no wrappers, [one run of 2 GB](wrapper-files.md#without-wrappers-linux-618) took 1.44 bytes for each byte cold and 1.31 from disk, against the release's 2.74 and 2.21.
The chosen dropper has not been timed with wrappers.

## Dropping the image's copy

With [redirects](chunk-redirects.md) the device server no longer sees what a scan reads, so it drops little, and a cold scan took two pages for each byte again. A scan of cached segments always had.

| option | verdict |
| --- | --- |
| Drop the segment's pages behind the reader | Not built. A new page must reach the disk first, and peers, which supply half of all bytes, would make the executor read it again. |
| Drop both copies | Not built. It would make the first scan cheapest, and send every later read to the disk. |
| Find the files that were read by polling the residency of the metabox | Not built. A walk looks like a read, and a scan needs only a few idle intervals. |
| **Drop the image's pages of each large file, once, after its first close** | Chosen (`overlay/pagerecycler.go`). They are clean, and the segment's pages restore them with one copy. fanotify reports the closes, and costs nothing while nothing is read. |

Files from 16 KiB on are 22% of the files and 87% of the bytes. After a scan of 750 MB the image has 169 MB cached, against 822.

The gain depends on what a new page costs. These are core-seconds for 30,000 files and 750 MB, read by 8 threads on 4 cores, alternating. The memory is the largest fall of the machine's free memory.

| | both copies stay | the image's is dropped |
| --- | --- | --- |
| *new pages at 330 MB/s (Linux 6.18, memory that was never used)* | | |
| cold mount and scan | 9.6, 10.7, 11.1, 10.9; 1,880 MB | 7.9, 8.6, 9.0, 8.7; 1,350 MB |
| the same with `--complete` | 8.7, 9.3, 9.5, 9.7; 1,910 MB | 6.2, 7.6, 7.2, 8.8; 1,310 MB |
| new image over cached segments | 3.8, 4.7, 4.9, 4.5; 950 MB | 2.7, 3.0, 3.0, 2.6; 420 MB |
| its second scan | 0.7, 0.8, 0.8, 0.8 | 2.4, 2.4, 2.3, 2.5 |
| *new pages at 2,200 MB/s (Linux 7.3; the reader and the executor only)* | | |
| new image over cached segments | 1.04, 0.99, 1.02 | 1.27, 1.24, 1.26 |
| its second scan | 0.38, 0.34, 0.41 | 0.59, 0.56, 0.53 |

**This is a trade-off.** Where pages are cheap, a first scan costs a quarter more, a third of that for freeing pages that the kernel would free later anyway. A second scan of one image pays for the pages that the first saved, and a third is as fast as before.
It is on because first scans set the p99, on machines of the first kind, and because it halves the memory of a scan on any machine. Dropping in every scan was rejected: a run that searches often would pay each time.

A layer whose segments were on disk keeps the dropper above, so one copy always stays. The table predates one change for that: files above 32 MiB keep their image pages, because the device server may have dropped their segment's. This tree has one, of 125 MB.
