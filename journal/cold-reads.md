# The processor time of a cold full read

Runs that read every byte of a cold workspace set the p99. All figures are for 80,000 files and 2 GB, read by 8 threads on a 4-core virtual machine
with Linux 7.3, whose hypervisor takes free memory back. They are single runs unless two are given.

## Where the time goes

| | wall, s | processor, s |
| --- | --- | --- |
| a plain directory in the page cache | 0.6 | 2.1 |
| first read through a complete segment | 3.7 | 12.8 |
| first read through the device server, content already local | 5.6 | 17.0 |
| a program that only downloads, verifies and writes the bytes, into reused pages | 3.0 | 9.2, of which the network tunnel takes 4.5 |

The profile had one large entry: clearing a newly allocated page, 37% of all samples. Writing 1 GB into pages that were just freed takes 0.3 s of processor time.
Filling 1 GB of pages that the hypervisor had taken back took 2.5 to 4 s. A cold full read needs the workspace's size in pages twice: for the segment's file and for the image.
The device server's round trips add about 50 µs for each file.

## Tried

| change | result |
| --- | --- |
| A hand-written FUSE loop in place of go-fuse | A throwaway one cost 4.4 s more than a complete segment, and go-fuse costs 4.2 s. The time is the kernel's wake-ups. See below for a loop with fewer threads. |
| FUSE over io_uring | Not built. It needs a module parameter that is off by default. |
| Direct I/O for the cache's files | Not built. A direct read of 16 KiB took 75 µs here, so 80,000 small files would wait for the disk, and far longer on network disks. EROFS has one switch for all its devices, so large files cannot be treated apart. |
| Small files as EROFS fragments | Not built. It saves the round trips, and adds a third copy of a quarter of the bytes, in new pages. |
| Drop a 2 MiB region of the segment's file once three quarters of it are served | 6.1 s and 15.9 s. The rest of each region came from the disk, and its readahead cached the region again. |
| **Drop it at 31/32, with readahead off for that file** | **3.6 and 3.5 s, with 11.3 and 11.0 s of processor time.** The page cache grew by 0.2 to 0.4 GB during the read, not by 2 GB. |

The drop also halves the memory that such a run holds on any machine. Its price: when the segment is complete, new mounts get a new image over the real file, and the pages that they
need were dropped. So the server reads those regions back when the last mount of the old image ends, into the pages that this frees.

## The page reserve stays

The executor still keeps up to 1 GiB of reclaimable page cache after a large download, and frees it for the next. The drop does not make it needless, because one copy still needs new pages.
It was not made larger, although that would lower the p99 on these machines: it does nothing where memory stays resident.

## Eviction

A cold mount that must evict used to wait while the kernel freed the old files' blocks and pages. It now only unlinks them, and a goroutine makes the last close. Its gain was not measured by itself.

## A second look, with a timeline

Five storage nodes and four executors, all of 4 cores and 2 to 3 ms apart, without peers. The workspace has 30,000 files and 750 MB, which is 535 MB on the wire.
Machines differ by up to 2x, so each comparison alternates on the same ones.

The wall time was the processor time divided by 3.15 in every run. Of about 8.7 s, the executor took 2.6, the network tunnel about 1.5, and reading 4.0. The same read through complete segments takes 1.5 s.
New pages added up to 4 s more: filling 3 GB took 0.65 s just after they were freed, 3.7 s three seconds later, and 11.8 s after 15.

**The read did not overlap the download.** When 431 MB had arrived, the reader had read 48. The benchmark's walker keeps a stack of directories, so it goes through them in reverse
path order, and a scan gave priority only to the batches after a miss. With priority in both directions, three alternating pairs went from 5.05, 4.91 and 5.04 s to 4.27, 4.04 and 3.75.

**The device server's threads slept between requests.** go-fuse keeps a reader for each core, and starts another whenever all are busy. Content local, pages reused, means of four machines (three for the last two rows):

| | wall, s | processor, s |
| --- | --- | --- |
| go-fuse's loop | 1.33 | 4.1 |
| one thread that answers cached reads itself | 1.20 | 3.3 |
| the same, spinning for 50 µs before it sleeps | 1.06 | 3.3 |
| **two such threads, without spinning** | **1.01** | **3.0** |
| go-fuse's loop with `GOMAXPROCS=1` | 1.50 | 3.6 |
| complete segments | 0.45 | 1.6 |

Larger machines get one thread for two cores, up to eight. On eight cores, a cold ripgrep over LARGE took 3.0 to 3.3 s with two threads, 2.8 to 3.2 s with four, and 3.6 to 4.3 s before these changes.
The loop reads with `RWF_NOWAIT`, so a slow disk cannot hold the threads, and everything else still goes to go-fuse's protocol server.
Together with the order, the rotation of data shards and the retransmission timeout, eight alternating pairs went from 2.94 to 2.57 s.

Designs that take the server out of the path, none built:

| | why not |
| --- | --- |
| FUSE passthrough once a segment is complete | It is chosen when a file is opened, and EROFS opens its devices once, at the mount. |
| fanotify on the sparse file | If the listener's last descriptor closes, holes read as zeros. Append-only segments avoid that, but make a miss fetch 1 MiB. |
| small files as fragments, with their packed inode prefetched | It could save the remaining 1.4 s at most, less a third copy of those bytes. Without the prefetch each page is a round trip. |

Fewer requests for each source (2) and a shorter lookahead (40 batches) changed nothing beyond the noise: 3.3 and 3.2 s, against 2.9.

## Lost packets

About one request in a hundred took 200 to 400 ms, and the storage nodes counted as many TCP retransmission timeouts. The kernel's minimum of 200 ms is 80 round trips here.
`TCP_RTO_MIN_US` lowers it for one socket.

| | 200 ms | 20 ms |
| --- | --- | --- |
| cold mount and 100 scattered files, with 1% loss; mean and worst of 24 | 1.03 s, 1.55 s | 0.84 s, 1.12 s |
| four prefetches from links capped at 400 Mbit/s, two alternating pairs | 17.7 s, 12.6 s | 11.1 s, 10.9 s |
| cold full read without added loss, mean of 8 | 3.16 s | 2.93 s, within the noise |

No election followed. Kernels before 6.15 lack the option, and keep 200 ms.
