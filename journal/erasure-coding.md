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

## Measurement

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

## Choice

Erasure coding is the default. At the target of 15,000 workspaces of 500 MB, at this data's compression and without history, there are about 5 TB of
packs. Replicas put 3.0 TB on each of five nodes and 2.8 TB on each of nine; coding puts 1.7 TB and 1.0 TB (extrapolated). Only coding makes capacity grow with the
cluster. Its cross-zone cost falls on the first reader in each zone, because the others fetch from peers.

`--keep-replicas` is for clusters whose data fits and whose cross-zone traffic is billed or scarce.
