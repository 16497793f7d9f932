# The cold mount, phase by phase

The p99 of reference traffic is a cold mount of a large workspace, and it was only 5.8 times below git's. Unless marked, figures are from one 8-core AMD EPYC
virtual machine on a shared host, which ran five storage nodes, the executors and the client on one disk. Phases were timed by throwaway timestamps in the executor.
Most steps were measured in single runs and several together, because one trace takes three minutes.

## Where the time went

The guess was that the peer's compression set the tail. The first trace (seed 1, c0bf5ff) showed that mounts from storage were slow too: 2.5 to 4 ms a megabyte,
where back-to-back mounts of one workspace take 0.8 to 1.3. In those intervals the kernel had three quarters of the processors, mostly in clearing new pages.

Writing 320 MB to new files, in ms:

| | elapsed | in the kernel |
| --- | --- | --- |
| pages that were freed seconds ago, 8 threads | 21 to 41 | 124 to 145 |
| other pages, 1 thread | 1,491 to 1,788 | the same |
| other pages, 8 threads, writes of 4 kB, 256 kB or 2 MB | 244 to 346 | 1,660 to 2,360 |
| the same with `RWF_DONTCACHE` | 230 | 1,662 |
| `O_DIRECT`, 8 threads | 164 to 344 | 65 to 241 |

The guest reports free memory to its host, so a page that has been free for some seconds costs a fault in the host: 5 ms a megabyte, as much as all other work of a
cold mount. Large folios do not help. A cold run paid it three times: for storage's page cache, for the segments, and for the image's copy of what it reads.

## What was changed

| change | measurement |
| --- | --- |
| one `pwritev` a frame, not one a chunk | fetch of 400 MB from storage: 855, 543, 501 ms before; 395, 461, 460 after |
| idle storage in place of a peer ([peer-sharing.md](peer-sharing.md)) | mount of 400 MB: 840 ms from a peer, 530 to 640 from storage |
| the image is laid out during the download | after the last byte of 80,000 files, the image takes 39 to 45 ms; 148 ms before, on another machine |
| chunks are fetched from the manifest's first page on | the first request for 2 GB leaves after 30 ms, not 340 to 450 |
| 32 range reads in flight, not 64 | TLS handshakes were a tenth of the busy time of a 400 MB mount. Not timed alone. |
| no allocation in the walk for missing chunks | from the last byte of 2 GB to a complete view: 150 to 200 ms before, 42 to 53 after |
| storage reads large shards with `O_DIRECT` | with the three rows above, mount of 2 GB: 2,291, 2,258, 2,241 ms before; 1,982, 1,763, 1,785 after |
| the manifest is sent, parsed and applied page by page | 80,000 files: 217 to 230 ms before, 161 to 179 after |
| the page reserve | below |

Five cold mounts within one second set the p99 of seed 1. The slowest mount of that burst, and the two lone mounts of 325 MB before it, in ms:

| each row adds to the one above | burst | lone |
| --- | --- | --- |
| c0bf5ff (a profile was being analysed on the machine during this trace) | 2,841 | 1,238, 953 |
| frame writes, idle storage, early layout | 969; 960 | 1,040, 833; 973, 824 |
| early chunks, direct reads | 1,223; 1,486 (under the profiler) | 530, 844; 434, 446 |
| page reserve | 666; 537 | 539, 667; 647, 572 |

## The page reserve

After a download of 32 MiB, the executor reads a sparse file of up to 1 GiB while it is otherwise idle, and truncates it when the next download starts. The kernel then
hands out those pages first. This moves the host's faults off the mount's path; it does not remove them. It gains nothing on bare metal or once the page cache has filled the memory,
and there it costs little, because its limit is a sixteenth of the free memory. It does not look at a cgroup's limit. An executor's first large download has no reserve.

Rejected on paper:

- **Segments written with `O_DIRECT`.** The mount would run at the disk's speed, and every first read would come from the disk.
- **Dropping the cached pages of idle workspaces.** It supplies the same pages, and moves the next search of those workspaces into the tail.
- **Anonymous memory.** It would count against the 100 MB of an idle executor.

A first version began to refill one second after a download had started, and so competed with a long one. It now waits until none runs.

## What failed

Parsing a whole manifest in batches of 2,048 entries, on all cores, spent two thirds of its processor time on one page table lock: the batches wrote to neighbouring parts of a new slice.
Parsing each page as it arrives needs no parallelism.

The search for dead chunks started during any first download of small files, because their padding looked like garbage, and it holds the index's lock.

## Result

c0bf5ff and 6dd17ee alternately, three times two mounts of 2 GB in 80,000 files through the Go client, each on a restarted executor and so without a reserve, in ms:

| | before | after |
| --- | --- | --- |
| complete | 2,980, 2,751; 2,502, 2,710; 2,799, 2,413 | 1,980, 2,369; 2,197, 2,004; 2,070, 1,949 |
| lazy, and one file read | 355, 360; 477, 485; 510, 494 | 383, 370; 314, 300; 319, 342 |

Hashing, decompression, TLS and file system calls took 7.7 s of processor in one profile of that mount, so the roofline is about 1 s and the target of 1.5 times that is missed.
Against the 1.35 s of [speed.md](speed.md), which another machine gave, it is 1.4 to 1.8 times. About 130 ms after the last byte still run on one core.

Files of 250 bytes: 80,000 take 670 to 699 ms and 800,000 take 7.2 and 7.4 s, which is 10.7 times as long. With only the frame writes, 800,000 took 11.5 s.
400 MB take 418 to 481 ms from storage and 534 to 640 from a peer, against 683 to 1,008 and 814 to 1,045 before.

The main number's p99 was 588, 330 and 761 ms against git's 8,314, 4,768 and 7,977 on three new seeds (the first at 498cbc1, the others at 6dd17ee). On a fourth, snapws took 960 and 1,445 ms, and git failed one run each time:
a fetch lost its ref to a push, which the benchmark now repeats, and a push could not read a commit, whose cause was not found.
Seed 1 guided the work. Its whole trace gave 1,626 ms at c0bf5ff (the disturbed trace above) and 5,777 for git, and was not repeated at the end; its burst alone took 540 to 670 ms, so it is at about 10x or just under.

## What is left

- **The shared disk.** Each unmount syncs the file system, which writes out the segments of a running download. Storage's reads then took 50 to 75 ms a span instead of 15, and the log's fsync
  delayed other mounts by up to 230 ms. With storage on its own disks, only the executor's own fsyncs would wait.
- **A search of a new image** still copies every page from the segments: 225 to 430 ms for 330 MB.
- **Tiny files** take a 4 KiB block each, so 800,000 files of 250 bytes write 3.3 GB.
