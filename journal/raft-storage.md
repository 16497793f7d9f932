# The Raft log, the state and the commit path

Every mount and commit is one log entry, so the path from a proposal to its result is the floor under all
other latency. Its roofline is one round trip and one fsync. All figures are from a 32-core VM that was
shared with other heavy work (load average 4 to 60), with every member on one disk.

## One Pebble database or two

The first plan was one database for both, since one atomic batch makes a snapshot's installation simple.
It was dropped on paper, and not measured:

- The state's writes would share the write-ahead log, so the next log fsync would carry each inline chunk a second time.
- A write stall from the state's compactions would stop acknowledgements and votes.

So the log has its own database, and the state has no write-ahead log at all. It becomes durable when it is flushed, every
32 MiB of entries (an entry counts as at least 1 KiB, which bounds the replay after a crash to 32,768 entries). The log
is truncated only behind a flush.

The feared cost, a snapshot that spans two databases, came to one rule at startup: if the log does not contain the
applied position, it is discarded. The state holds only committed entries, so that is always right. The same rule covers
a state that is ahead of the log, and one of the two directories being older than the other.

## Apply does not wait for the local fsync

With asynchronous storage writes, the Raft library applies an entry only once the local disk has it. One slow fsync on the
leader then sets the tail, although a majority has the entry. The core instead keeps the newest entries in memory and
tells the library at once that they are stored. Only acknowledgements and votes wait for the fsync. A test blocks the
leader's fsync and still commits.

Two consequences had to be handled. A node counts as recovered only when the entry that proves it is durable as well as
applied. And followers cannot notice a leader whose disk hangs for good, so it hands over after 2 s without progress.

A change of the commit index alone causes no write. It travels with the next batch, which is enough for the library's
rule that a log with two configuration changes knows the first to be committed.

## Transport

Each pair of members has two one-way streams in each direction, one for entries and one for everything else, so that a
heartbeat never queues behind megabytes. They are upgraded HTTP/1.1 connections and not long POST bodies, for two reasons:
the receiver can send keepalive bytes, so the sender redials after 3 s and does not wait for TCP's backoff; and a hijacked
connection outlives the HTTP server's shutdown, which the handover of leadership needs.

## Against etcd

Three members, 256-byte values, three alternating runs while the load average rose from 9 to 18. Ours are in one process
with TLS and are called directly (`BenchmarkPropose`, with a state machine that writes one row). etcd 3.4.16 ran as three
processes without TLS, through its Go client on the leader, so its figures include a client round trip. A serializable
read shows the size of that.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| fsync of a 400-byte append, p50 ms | 0.27 | 0.23 | 0.43 |
| snapws, 1 client, p50 / p99 ms | 0.96 / 2.7 | 2.08 / 8.6 | 1.24 / 6.7 |
| etcd put, 1 client, p50 / p99 ms | 2.32 / 5.2 | 2.58 / 8.8 | 3.75 / 12.8 |
| etcd serializable read, p50 ms | 0.58 | 0.74 | 0.94 |
| snapws, 150 clients, per second | 36,149 | 20,973 | 20,897 |
| etcd, 150 clients, per second | 14,676 | 11,492 | 10,418 |

Net of etcd's client round trip we were faster in two runs and 13% slower in the second. Single runs with five members:
1.36 ms, 22,000 a second, and 4,400 a second with 16 KiB commands (72 MB/s into each of five logs and five states on one disk).
System calls and futexes are a third of the profile, and no function of ours reaches 1%.

Overwriting a file costs about 0.1 ms less per fsync than appending to a preallocated one (0.12 to 0.24 ms). Pebble gets
that by itself once it recycles its log files. New files are now filled with zeros ahead of the records; see [commit-latency.md](commit-latency.md).

## 100 million rows

`BenchmarkLargeState -rows 100000000`: one member, 43-byte keys, 16-byte random values, and commands that read and
rewrite a uniformly random row, which is the worst case for the cache. One run; the load average rose from about 10 to 60
during it, so the two columns are not a clean comparison.

| | 10,000 rows | 100,000,000 rows |
| --- | --- | --- |
| 1 client, p50 ms | 0.41 | 1.01 |
| 150 clients, per second | 37,744 | 15,378 |
| peak resident memory, MiB | | 699 |
| disk, MiB | | 2,363 |
| catch-up of an empty member under load, s | | 79 |

15,378 a second bounds the apply of a row that misses the cache at 65 µs, so most of the 0.6 ms between the medians is not
lookup time. Without cgo, Pebble's cache and memtables are on the Go heap and can count twice, which is why the cache is 384 MiB.

## Snapshots

The leader only repeats an offer every 200 ms, and the follower pulls. So the leader has no transfer to track, a download
survives a change of leader, and resuming is the same code as starting. A snapshot is a series of SSTables that the source
builds straight into the response. Each one carries a range deletion for its part of the key space, so one ingestion replaces
the whole state. Pebble's `IngestAndExcise` would be simpler, but it also removes the data from open views.

The follower gives Raft the snapshot only when some leader's offer covers its index. Otherwise it could acknowledge, to
a deposed leader, an index at which that leader's log differs.

The log is kept for a quarter of the state's size, between 96 MiB and 4 GiB, because the larger the state, the longer an
outage for which replaying is cheaper than a snapshot. A download holds back truncation, and so does a follower that is advancing.

## What the crash test found

`TestCrashAtEveryWrite` copies the disk before each mutating I/O, about 560 images in all, with none or a random half of the unsynced data.

- Pebble 2.1.7 creates a manifest and then its marker with no sync of the directory between them. An image kept the marker
  and lost the manifest, and the database did not open. A small file system wrapper adds that sync.
- Pebble does not classify a missing or truncated table as corruption. We do, so that such a node recovers from its peers.
- A flipped bit near the start of the newest write-ahead log gave no error at all. The recovery rule makes no assumption
  that the log is complete, so this is an old disk like any other.
