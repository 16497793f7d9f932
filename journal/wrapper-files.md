# A regular file over each loop device

Since [chunk redirects](chunk-redirects.md), only misses read a wrapper, without readahead, unless the kernel fails their probe.

## The problem

A default mount must [leave the device server after its download](device-standby.md), and only a loop device can change its file.
With the image directly on loop devices, each file of a scan was a block request and a FUSE request: four or more context switches, and two for the rest of the mount's life.
A cold full read was slower than a complete mount's, and 2.2 times slower with one thread.

## Options

| option | verdict |
| --- | --- |
| The executor opens each arriving file and starts its readahead | Not built. It is still one request for each file, and an executor that waits for a device's tags could not exit. |
| Small files first, in a complete layer of their own | Not built. The mount would wait for 13% of the bytes, and every layer would become two. |
| Data-only overlay layers: a FUSE gate that waits, above an image over the sparse segments | Unsound. overlayfs goes on to the next layer after any error, so a dead gate would show zeros. |
| A file-backed image whose device is `/dev/loopN` | The kernel requires regular files there. |
| **A regular file that maps the whole loop device** | Chosen. It is the only file of its device in a second, small EROFS image. |

The workspace's image reads that *wrapper* through its page cache. The kernel's readahead then turns a scan into requests of up to 2 MiB, across files, and leaves a scattered read at its own size.
It costs one more copy of each byte. The workspace's image stays file-backed, and its complete segments need no loop device.

## Figures

`BenchmarkColdRun -files 40000`: 1 GB, 4 EPYC cores, links that need 1.71 s. Wall time and, in parentheses, processor time, in seconds. These are single runs on one idle machine.

| | 100 files | all, 8 threads | all, 1 thread | all, after the download |
| --- | --- | --- | --- | --- |
| complete | 1.98 | 2.42 (5.0) | 3.32 (4.6) | 0.40 (1.6) |
| virtual files | 0.61 | 2.46 (7.8) | 6.48 (8.6) | 1.28 (4.2) |
| the image on loop devices | 0.68 | 2.95 (8.5) | 7.44 (8.7) | 1.48 (3.9) |
| wrappers, readahead of 128 KiB | 0.71 | 2.53 (7.8) | 3.37 (7.1) | 0.72 (2.6) |
| 512 KiB | 0.65 | 2.25 (6.5) | 3.03 (6.5) | 0.49 (1.9) |
| **2 MiB** | **0.66** | **2.29 (6.3)** | **2.54 (6.3)** | **0.45 (1.8)** |
| 8 MiB | 0.68 | 2.25 (6.7) | 2.57 (6.5) | 0.48 (1.9) |

The machine's very first run, with 2 MiB, took 2.76 (9.2), in pages that were new to it.
Wrappers also beat the virtual files, so `--lazy` uses them wherever loop devices work, and both modes share layers.
On separate machines, where the cores set the time, [the virtual files were faster](cold-targets.md#the-tail-moved-from-light-runs-to-full-reads).

Readahead can make a read wait for a neighbouring file's content, and fail with it if storage has lost that.

## Without wrappers: Linux 6.18

That kernel fails the short-read probe, so both builds put their images on loop devices. This is one alternating pair with 80,000 files and 2 GB, for which the links need 3.38 s.
The release ran first, in pages that were new to the machine, which inflates its full read.

| | snapws | 53cc2b5 |
| --- | --- | --- |
| 100 files, s | 0.88 | 3.96 |
| all, 8 threads, s (processor time) | 5.98 (14.5) | 7.47 (20.6) |
| its page cache, for each byte | 1.44 | 2.74 |
| all from disk, s | 1.38 | 1.33 |
| its page cache, for each byte | 1.31 | 2.21 |

During that full read the links carried about 25 MB in each 100 ms, of 40, while the cores were half idle. The cause was not found.

`BenchmarkBurst -files 20000` on the same kernel: 150 light runs on six executors and 500 MB, alternating on seeds 1 to 3.

| | snapws | 53cc2b5 |
| --- | --- | --- |
| the slowest mount, s | 0.45, 0.43, 0.48 | 3.27, 3.06, 2.94 |
| the slowest run, s | 2.40, 2.38, 2.41 | 3.29, 3.06, 2.95 |
| copies from storage | 5.7, 5.8, 5.7 | 4.9, 4.7, 4.9 |

The likely cause: 25 runs on one executor pass the 1,024 misses from which a download counts as a scan. It then takes storage as a source too, and fills the links that the misses need.
With 2 GB the release took 16.9 s, and this build's benchmark was ended after 70 s, setup and background download included, without a figure.

## Not built

- **Small files in frames of their own.** Of a light run's 0.66 s, about 0.45 are 100 serial misses. The small files of 2 GB need 0.46 s on the links, so the estimated gain there is 0.1 s.
- **Large files as plain files under overlayfs.** They were not measured against wrappers.
- **A leaner download.** In a profile, decompression, TLS, hashing and the write each took 11 to 15% of the executor's samples. The largest avoidable entry was the search of `/sys/block`, which now skips free devices.
