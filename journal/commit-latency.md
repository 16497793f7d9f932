# The latency of a small commit

The target is a one-file commit within twice etcd's compare-and-swap, and half of etcd's rate with 150 writers. Both were at the edge: 2.1x, and 0.43x to 0.54x.

All figures are from one 8-core VM that ran five storage nodes, five executors and the client, with a workspace of 80,000 files. Its host was busy, and the same build took
3.1 ms in one minute and 5.0 ms in another, with etcd moving alike. Runs of 5 s could not resolve 5%. So all variants ran at the same time as separate clusters and took
intervals: 60 intervals of 100 ms for one writer, and 8 intervals of 1 s for 150. Compare only within a series.

## Where the time goes

Throwaway marks in each process wrote the monotonic clock to one shared mapping. Medians of about 1,000 commits, in µs:

| step | fast host, c0bf5ff | slow host, with e22ff2f to fafc285 |
| --- | --- | --- |
| append to the file; client to executor | 314 | 496 |
| capture and encoding | 239 | 421 |
| the pending commit's fsync (I5) | 420 | 717 |
| executor to leader | 339 | 595 |
| until the third node begins to write | 259 | 454 |
| until the third fsync ends | 534 | 777 |
| acknowledgement | 177 | 261 |
| apply | 238 | 347 |
| leader to executor | 232 | 422 |
| storing the result; executor to client | 306 | 438 |
| **total** | **3,058** | **4,928** |
| etcd, next | 1,632 | 2,229 |

A commit has six messages and two fsyncs in series, and etcd's has four and one. That alone gives 1.5x to 2x, before the capture and a heavier apply.

My first guess was goroutine hand-offs, since `perf` counts 350 context switches for each commit. It was wrong: with `GOMAXPROCS=1`, where a hand-off wakes no thread,
a commit takes 4.51 ms against 4.46 (4.25 with 2). The time is in waking idle virtual CPUs and in running each step with cold caches: apply takes 450 µs on a node that runs it once every 5 ms, and about 70 µs
under load.

## What was kept

Together with the client's own transport (below), these took a commit from 5.15 to 4.94 ms, beside etcd's 2.51, and did not change the rate of 150 writers (3,555 and 3,532 a second). The transport alone gained
0.16 ms in a later series, so **their gain in latency is within the noise**. They were kept for the work that they remove, which is measured or counted by itself here.

- **The commit index travels with the next append** (`replica/withheld.go`). Raft announced each commit in an empty append, which each follower answered: 16 messages for an entry, now 8. The storage nodes' processor time
  for one writer's commit fell from 10.3 and 10.1 ms to 9.5 and 8.8, in a build that also had the next item. A follower may lag by one entry until the next tick, 25 ms at most. A reader that waits there asks the leader,
  which costs it one round trip that it did not need before. To Raft a withheld message is a delayed or a lost one, so no invariant depends on this.
- **Write-ahead logs are filled with zeros ahead of their records** (`pebblefs.PrefillLogs`), in the Raft log and the mount store. Pebble reads zeros as it reads a recycled log's tail. A test cuts the power during the fsyncs.

  | write and `fdatasync`, median µs of two runs | one file, 400 B | one file, 30 kB | five files at once, 400 B | five, 30 kB |
  | --- | --- | --- | --- | --- |
  | appended after `fallocate`, as Pebble does | 342, 315 | 527, 419 | 489, 441 | 672, 656 |
  | inside a size that `fallocate` set, as etcd does | 339, 282 | 542, 440 | 374, 366 | 696, 701 |
  | **over zeros** | 272, 250 | 278, 251 | 347, 325 | 353, 346 |
  | over zeros, `O_DIRECT` and `O_DSYNC` | 226, 209 | 207, 217 | 412, 320 | 351, 316 |

- **A small request is one packet** (`requestbody`). `net/http` flushes the header before a body of Connect's type, which woke the server twice.
- The mount store no longer syncs a deferred write that a later fsync has covered, which could delay the next commit.

The order of durable steps is unchanged.

## What was not

| change | one writer, ms, before and after | why not |
| --- | --- | --- |
| The client writes and reads HTTP on the caller's goroutine, with its own connection pool (e22ff2f, removed by c2c42f0) | 4.58, 4.42 | It repeats `http.Transport`. With 150 writers: 3,063 and 3,070 a second. |
| Profile-guided optimization | 5.05, 5.01 | 150 writers gain 3%, and a clean build takes 326 s of processor time in place of 68. |
| Followers apply once a tick, unless a reader waits | 4.75, 4.76 | 150 writers lost 7%. |
| The daemons' code on huge pages; their heaps too | 5.16, 5.01, 4.75 | Go has no interface for it, and idle executors would grow. |
| The request is prepared during the pending commit's fsync, and sent after it | 4.15, 4.15 | No gain. |
| Its HTTP header is also sent during the fsync, and only the body waits | 4.15, 3.95 | I5 would depend on the transport holding back a body, and a stalled disk would hold requests open on the leader. |
| The whole request is sent during the fsync | 4.15, 3.47 | It breaks I5, and is the bound for the design below. etcd took 2.12. |

**The one large step left is to take the local fsync out of the series**, which would give about 1.65x. The executor would persist the next commit's ID in advance, and write the content while it sends.
But after a crash every mount would have an ID that may have been sent. Each would need storage before it could be unmounted, to refuse that ID for good or to rebuild the saved paths from
the generation that it made. A merged commit cannot be rebuilt so, because storage never has the mount's own side, and would need today's order as a second path. That is a new recovery protocol for a sixth of 4 ms.

## 150 writers

All eight cores are busy. A commit costs about 1.0 ms in the five storage nodes, 0.75 ms in an executor and 0.15 ms in the client. Apply is 64% of a follower, and searching Pebble's memtable
is the largest function. The interleaved series gave 0.57, 0.60, 0.64 and 0.60 of etcd's rate, and the build before these changes gave 0.57 too. The last series has concurrent commands on HTTP/2, which did not change the rate.

## The benchmark itself

`BenchmarkWriters` runs snapws and then etcd, minutes apart, and measures snapws's sustained rates after the rounds of 1,500 writers. Medians of three, with a plain build:

| build | one writer, ms | etcd | 150 writers, a second | etcd |
| --- | --- | --- | --- | --- |
| 05a08eb | 6.0 | did not start | 3,193 | |
| 05a08eb | 4.5 | 2.2 | 3,622 | 7,301 |
| 05a08eb | 5.0 | 3.0 | 2,974 | 6,461 |
| 9a7eff3 | 4.9 | 2.1 | 3,355 | 7,461 |

**Both targets are missed here, and no gain over the earlier figures is shown.** The rate is lower against etcd than in the interleaved series, which used fresh clusters and static builds. I did not find out which difference
causes that. In the first run an etcd member never opened its port; its output is not kept, and a port collision is the unconfirmed suspect.
