# The cost of apply

Every command passes through one serial apply loop. The target traffic has under 400 log entries a second, but 1,500
writers can commit at once, so we aimed at over 20,000 small commits a second. **We reached 7,000 to 9,000.**

```sh
go test ./internal/storage/state -run '^$' -bench Apply/commit -benchtime 100000x -workspaces 4
```

Each commit rewrites a random one of 80,000 files at depth 4 with 1 KiB of inline data, on disk, with a storage node's Pebble
options and 32 entries per batch. From the start the machine has had a write-through cache of workspaces, mounts and summaries.

## Where 120 µs go

From a CPU profile on a shared 32-core AMD EPYC VM:

| | µs |
| --- | --- |
| inserting 11 records into Pebble's memtable | 34 |
| the seek to the path's newest row | 26 |
| the lookup that finds no earlier result for the request ID | 15 |
| reading four summaries | 8 |
| the rest: protobuf, hashing, the indexed batch, allocation | 37 |

The largest single function is the memtable's skip list search.

## What we tried

Commit bcdcae3 has the first two, and the next commit removes them.

- **Grouped writes.** The entries of a batch share a write buffer, so the global record, the workspace and the upper summaries are
  written once per batch, and everything in key order. We expected to halve the memtable's share.
- **Parallel prefetching**, on top of that. Up to 8 goroutines decode the batch's commands, and look up their request IDs and rows
  before the serial part. We expected to save 40 µs.

µs per commit, alternating, on an otherwise idle 8-core VM:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| as it is | 126 | 109 | 136 |
| grouped writes | 113 | 123 | 127 |
| and prefetching | 131 | 122 | 128 |

Both guesses were wrong. The writes that grouping removes are probably the cheap ones, whose path through the skip list is still in the
CPU's cache. Prefetching took about as much wall time as the reads that it replaced; we did not find out why.

Two more, on the busy shared machine, two runs each:

| | before | after |
| --- | --- | --- |
| an 8 MiB memtable instead of 64 MiB, with prefetching | 145, 135 | 124, 114 |
| huge pages for the memtable | 180, 208 | 159, 189 |

The small memtable means eight times as many flushes, and left half as much again on disk. Huge pages needed a cgo build and a glibc
tunable. We kept only the reuse of the write buffer within an entry, which cut allocation from 16.2 to 11.7 KB per commit.

## What is left

[state-size.md](state-size.md) continues this entry.

Apply has 20 times the capacity that the target needs, so we stopped. Doubling it would take a pipeline that inserts one batch into the
memtable and reads ahead for the next while a third is applied. Keying results by the clock at which they were issued would also turn two random
accesses into sequential ones, but a sender that changed that clock on a retry would then commit twice.

## With 100 million rows

Two clusters of three storage nodes on one otherwise idle 8-core VM: one with a workspace of 100,000 files, and one with that and 999
forks of it, in 4.7 GB of state per node. One-file commits through the Go client alternate between them, 300 each per round, and use 8 of the forks
(`go test ./test/retention -v -timeout 0 -run Rows -rows 100000000`).

| round | median, 100,000 rows | median, 100 million | p99, 100,000 rows | p99, 100 million |
| --- | --- | --- | --- | --- |
| 1 | 5.68 ms | 5.70 ms | 44.3 ms | 16.6 ms |
| 2 | 5.92 ms | 6.18 ms | 9.1 ms | 9.2 ms |
| 3 | 5.38 ms | 5.56 ms | 8.6 ms | 8.5 ms |
| 4 | 6.36 ms | 6.64 ms | 10.3 ms | 11.6 ms |

The median is at most 1.05 times the small cluster's. The state fitted in the page cache, so this says nothing about a cold disk. Forking wrote 117,000 rows a second.

A follower was then wiped while one writer kept committing. It was ready after 110 s. The 3,493 commits in between took 7.1 ms at the
median and 61 ms at worst, and the cluster then survived the loss of its leader.

### Again, with the smaller caches

The same test on 4af19b8, built without cgo, on another otherwise idle 8-core VM. One run.

| round | median, 100,000 rows | median, 100 million | p99, 100,000 rows | p99, 100 million |
| --- | --- | --- | --- | --- |
| 1 | 4.52 ms | 4.42 ms | 45.9 ms | 11.1 ms |
| 2 | 4.43 ms | 4.55 ms | 6.5 ms | 6.1 ms |
| 3 | 5.28 ms | 5.31 ms | 7.3 ms | 7.7 ms |
| 4 | 4.34 ms | 4.51 ms | 6.6 ms | 6.7 ms |

The median is at most 1.04 times the small cluster's, against 1.05 before. The state took 5.0 GB, and the process 357 MB after the forks. The wiped follower was ready after 87 s, against 110,
and the 4,844 commits in between took 4.5 ms at the median and 22 ms at worst. The VMs differ, so the shorter times need not come from the build. Loopback is not paced, so this says nothing about a catch-up under link pacing.
