# The latency of a miss

## The problem

A cold light run is mostly 100 serial misses. At full size one took 7.0 ms against a round trip of 2.07, and the slowest light runs were those beside a cold full read.

All figures are from `BenchmarkMisses -files 20000 -executor-cores 1`: 500 MB, five storage nodes behind proxies that add 2 ms, alternating executors, on a machine that others loaded.

## Where the time went

A trace of context switches, for the median miss:

| step | ms |
| --- | --- |
| from the reader's sleep to the request on the network | 0.5 to 0.7 |
| the proxies | 2.3 |
| storage: a direct read of the frame from its disk, checksums, decompression | 1.2 to 1.8 |
| from the response to the reader's next sleep | 0.4 to 0.8 |

The device server started one goroutine for the read and another to send the miss. Its thread then blocked in the next read of `/dev/fuse` and kept its processor,
so both goroutines waited until the runtime's monitor took that away. The executor woke a goroutine for each fill, and reported each range twice.

## What each change gained alone

| change | result |
| --- | --- |
| The request loop sends the miss, the writer sends the fill, and nothing repeats it. | The median file takes 4.1 ms instead of 4.8, in five pairs. |
| The same with `GOMAXPROCS=4` for the device server and the executor | 4.2 ms. Not kept. |
| A readahead of one page for the wrappers of a [redirected](chunk-redirects.md) layer | With 2 MiB, the kernel read past each file of over 64 KiB, and two or three such files made a light run a scan: five light runs fetched 5 to 103 MB, and took up to 0.81 s. With one page they fetch 3 to 8 MB and take 0.42 to 0.53 s. Full reads are unchanged. |
| A streak of misses after a large chunk needs five to start read-ahead, not three. | Even with one page, the kernel follows a file of over 64 KiB with up to two more misses. With one chance neighbor, that made one light run in 24 a scan, of 57 MB. Now none of those 24 fetches over 11 MB, and a full read takes 1.45 to 1.65 s against 1.46 to 1.61. |
| Five for every streak | It ended that scan too, but a full read took 1.39 to 1.51 s against 1.38 to 1.46. Not kept. |
| Background work resumes 50 ms after a miss, not 15 | 0.50 to 0.52 s against 0.50 to 0.53. Not kept. |
| A scheduler slice of 0.2 ms for both processes | No change, alone or beside a full read. Not kept. |

## Beside a full read

A light run on another workspace lasted as long as the full read, with 100 to 230 ms for a tenth of its files. The executor has about 15 batches in flight, each of which decodes, hashes and writes for milliseconds.
The runtime then polls the network only every 10 ms, and queues each goroutine of a miss behind those.

| option | light run, s | the full read beside it, s | a full read alone, s |
| --- | --- | --- | --- |
| before | 2.5 to 2.6 | 2.15 to 2.25 | 2.0 to 2.2 |
| one bulk task at a time | 2.4 to 2.6 | 2.0 to 2.2 | 2.0 to 2.4 |
| that, and `GOMAXPROCS=2` | 1.2 to 1.6 | 2.4 to 2.5 | 2.2 to 2.7 |
| that, and `GOMAXPROCS=3` | 1.0 to 1.5 | 2.5 to 2.9 | 2.1 to 2.8 |
| before, in a later series | 2.7 to 2.8 | 2.3 to 2.5 | 2.50 to 2.66 |
| **one task and `GOMAXPROCS=2`, only while misses compete with tasks** | **1.5 to 1.7** | 2.45 to 2.6 | 2.55 to 2.67 |

`GOMAXPROCS=32` alone changed nothing, because the queue moves into the kernel, and neither did `nice -10`, which has no effect between scheduling groups. Three requests in flight instead of 20 gave 2.2 s against 3.2, and made the full read 50% slower.

The permanent spare processor slows a full read by about a tenth on one core. Batches then finish one by one, so the readers catch up and miss five times as often. Full reads set the p99, which is why the limit is temporary.
Beside a full read of the same workspace, the light run went from 1.7 to 1.8 s to 1.4 to 1.7.

## On an idle machine

The same benchmark with two cores and Linux 6.18, which has neither wrappers nor redirects. 13424aa9 against 9c501874, which also has the regions of scans. Medians and ranges of nine runs each, alternating in threes:

| | before | after |
| --- | --- | --- |
| the median file of a light run, ms | 4.72 (3.93 to 5.15) | 4.10 (3.70 to 4.36) |
| its reads, s | 0.53 (0.41 to 0.57) | 0.46 (0.39 to 0.50) |
| the same beside a full read, s | 1.55 (1.41 to 1.75) | 1.16 (1.01 to 1.23) |
| that full read, s | 1.31 (1.21 to 1.90) | 1.48 (1.29 to 1.57) |
| a full read alone, s | 1.30 (1.19 to 1.38) | 1.33 (1.25 to 1.48) |

So a miss takes about two round trips of 2 ms, and not clearly less. The proxies add 0.3 ms of their own, and about half of the rest is storage's read of a whole frame.

## Not built

| option | why not |
| --- | --- |
| Replies that splice the segment's pages, without a copy | With redirects only misses reach the server. On loop devices that copy is 89 ms of a full read's 3.6 processor seconds, and `splice(2)` has no `RWF_NOWAIT`, so each reply would need a `cachestat` first. |
| A first miss fetches its whole file | Under 1% of the benchmark's files have a second chunk, and read-ahead starts at the third. |
| Storage decodes a frame only up to the chunk | It would still read the whole frame from its disk. Smaller frames would shorten both, and compress worse. |
