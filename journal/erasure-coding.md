# Erasure coding or replication

P1 holds for any minority, so a replicated pack needs f + 1 copies: three on five nodes, five on nine. Each node then stores more than half
of all data whatever the cluster's size, and adding nodes adds almost no capacity. Reed-Solomon with k = N - f data shards gives the same
guarantee in under 2x. The question was what that costs reads and repair.

## Layout

| option | verdict |
| --- | --- |
| Code at upload | Less upload traffic, but it needs all N nodes, so the slowest sets every large commit's latency and one dead node forces another shape. |
| Small stripes across the shards | Each read of a span would touch k nodes, and any dead node would degrade every read. |
| **Replicate, then re-encode into k contiguous ranges** | A healthy read is one request to one node, and fresh packs, which are read most, stay in the reader's zone. |

These three were compared on paper. A pack is sealed after ten minutes. Packs under 256 KiB stay replicated until compaction merges them.

A coded pack uses every node, so a node that stays down has no spare to take its shard. The pack is re-encoded over the others with a smaller k,
and again when the node returns. Growing and shrinking use the same rule, so there is one mechanism.

## Cold mounts on one machine

`go test ./test/e2e -run xxx -bench RedundancyPolicy -benchtime 100x` runs real processes in three zones: ten workspaces of 2,000 files and 50 MB (336 MB
compressed in all), and 100 cold mounts in each state by one executor without peers. The four configurations ran in turn, three times, and each cell lists
the three runs. The machine has 32 cores and was shared, at load averages between 20 and 200 that changed from run to run, so only differences
that hold in all three runs mean anything. Zones had no added delay or bandwidth limit. The workload is cold mounts alone, not the whole reference traffic.

| | 5 nodes, replicas | 5 nodes, coded | 9 nodes, replicas | 9 nodes, coded |
| --- | --- | --- | --- | --- |
| disk / compressed size | 3.00 | 1.67 | 5.00 | 1.80 |
| share of bytes read across zones | 0.00 | 0.50, 0.57, 0.66 | 0.00, 0.00, 0.03 | 0.68, 0.70, 0.63 |
| cold mount p50, ms | 207, 143, 106 | 265, 126, 147 | 164, 91, 158 | 136, 109, 107 |
| cold mount p99, ms | 388, 436, 158 | 2066, 210, 229 | 260, 132, 257 | 217, 171, 167 |
| p99 with one node dead, ms | 329, 286, 130 | 271, 205, 204 | 215, 125, 186 | 191, 204, 206 |
| p99 with one node paused, ms | 455, 312, 251 | 535, 282, 330 | 290, 302, 301 | 278, 279, 339 |
| bytes read with one node dead / compressed size | 1.00 | 1.53, 1.59, 1.35 | 1.00 | 1.49, 2.02, 1.66 |
| repair of a wiped node, s | 1.2, 1.3, 0.9 | 1.6, 0.8, 1.2 | 1.2, 0.8, 0.8 | 1.0, 0.9, 1.0 |
| MB read for that repair | 71, 195, 268 | 337, 336, 336 | 266, 204, 199 | 336 |
| MB written for it | 71, 195, 268 | 112 | 266, 204, 199 | 67 |

- Latency does not separate the policies here. The 2,066 ms is from the most loaded period, while a fault test ran beside it; its cause was not isolated.
  In one process at low load, a coded read cost 5% more processor time than a replicated one, and 22% more with a node dead
  (see [pack-transfer.md](pack-transfer.md)).
- The real costs are bytes. About two thirds of a coded read cross zones. With a node down, each of its ranges is read k times, so a reader that is limited
  by its link slows by that factor: on a 200 Mbit/s link, 34 MB took 1.4 s healthy and 1.9 to 3.8 s with a silent node.
- Repair reads k bytes for each one that it writes, but a node holds much less, so the time is similar at this size, where the node's start is a large part of it.
- The first repair read 501 MB to write 112 MB on five nodes: it read the data shards for the pack, and again to reconstruct the lost one. Reading
  k shards once gives 336 MB. Cold mounts still reconstruct range by range. The same change would remove their extra bytes when they read
  whole packs, and has not been made.

## Reference traffic on separate machines

11d81c7 on 4-core storage VMs and 42 executors on 14 8-core VMs, in three zones 3 ms apart, with peer sharing and 1 GB of cache each. The trace is `--workspaces 360 --mean-size 20MB --rate 50 --run-time 2s --warmup 5s --duration 60s --placement random`,
after `snapws gc`. Over half of the runs were cold, and peers supplied half of the bytes. One node was paused after 36 s, and wiped and restarted afterwards. One run each, with about 900 and 700 cold runs in the two periods.

| | 5 nodes, replicas | 5 nodes, coded | 9 nodes, replicas | 9 nodes, coded |
| --- | --- | --- | --- | --- |
| disk for 4.0 GB of compressed data, GB | 12.2 | 6.6 | 20.3 | 7.2 |
| share of storage's bytes that crossed zones | 8% | 63% | 4% | 66% |
| cold run, p50 / p99, ms | 159 / 746 | 143 / 512 | 158 / 655 | 142 / 475 |
| the same with one node paused | 177 / 864 | 174 / 832 | 166 / 720 | 169 / 634 |
| p99 of all runs, ms | 728 | 618 | 641 | 512 |
| repair of a wiped node, s | 16 | 27 | 17 | 19 |
| GB read / written for that repair | 1.7 / 1.7 | 4.2 / 1.4 | 1.9 / 1.9 | 4.2 / 0.8 |

- Coding was not slower, and its cold p99 was 30% lower. We had expected the opposite. A likely reason is that a coded read draws on all nodes' links, and a replicated one on the one or two in its zone.
- An earlier run of the first column gave 166 / 644, 181 / 938 and 19 s, so differences of 15% in a p99 mean nothing.
- Repair took as long as its reads, at 110 to 220 MB/s.
- The checker reported 2, 14 and 21 stale mounts in three runs, each by 100 to 172 ms between different machines. It allows their clocks 100 ms. We measured clock differences of 121 ms after the first of those runs, and of 171 ms or more in the other two.
  With corrected clocks both nine-node columns ran again without a violation. Replicas gave 160 / 647, 165 / 806, 641 and 18 s, and coding 142 / 467, 160 / 656, 518 and 22 s.

## The published cold mounts

Two five-node clusters on one 8-core VM, one with `--keep-replicas`, both after `snapws gc`. Seven cold mounts from each, alternately, every one checked. `BenchmarkSteps` now prints the coded figure too.

| median (range), ms | replicas | coded |
| --- | --- | --- |
| SMALL | 107 (78 to 144) | 123 (100 to 135) |
| LARGE, without the first mount | 1,660 (1,601 to 1,761) | 1,722 (1,643 to 1,862) |
| LARGE, first mount | 2,742 | 3,249 |

In `BenchmarkSteps`, where the coded mounts come last, LARGE took 1,618 and 1,851 ms, and SMALL 119 and 126 ms. A healthy read of a shard is the same request as one of a replica, so we changed nothing.

## Choice

Erasure coding is the default: it needs a third to a half of the disk, at no cost in latency between zones 3 ms apart. At the target of 15,000 workspaces of 500 MB, at this data's compression and without history, there are about 5 TB of
packs. Replicas put 3.0 TB on each of five nodes and 2.8 TB on each of nine; coding puts 1.7 TB and 1.0 TB (extrapolated). Only coding makes capacity grow with the
cluster. Its cross-zone cost falls on the first reader in each zone, because the others fetch from peers.

`--keep-replicas` is for clusters whose data fits and whose cross-zone traffic is billed or scarce.

## Data shards in rotation

Four executors prefetched 535 MB each from five nodes capped at 400 Mbit/s, and took 13.2 s where the links need 8.5. Two nodes were idle for the last 5 s.
Only data shards are read, each pack chose its three at random, and 17 packs are too few to even that out.

| option | verdict |
| --- | --- |
| read parity from idle nodes | Three times the bytes for each reconstructed range. Not built. |
| give the next pack to the nodes with the fewest data shards of its workspace | Five coordinators encode at once, and a pack's record does not name its workspace. Not built. |
| **a counter in 16 bits of the pack's ID, which rotates the nodes** | 10.8 s. No format changes, and an old pack's random bits are a random rotation. |

Any five consecutive data shards are now on five nodes, which also helps a reader of one large file.
