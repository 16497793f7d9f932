# One relay chain per zone

The chain and the rule for idle storage have since been replaced: see [fetch-scheduler.md](fetch-scheduler.md).

150 runs that start on a cold 2 GB workspace would pull 300 GB from storage. The targets are that storage sends at most 3.3 times the
compressed size, that an executor receives at most 1.1 times, and that on capped links the slowest mount takes at most 1.4 times size / bandwidth.

## The shape

With equal links up and down, an executor can send each byte once in the time that it receives it.

| option | verdict |
| --- | --- |
| a tree of degree d | Each parent sends d copies, so the time is d × size / bandwidth. Used only for manifests, which are small and must be checked whole before they are relayed. |
| striped trees | Short and at full rate, but some executors must then wait for later arrivals. If each waits only for earlier ones, the spare upload capacity is always exactly one link, which forces a chain. Not built. |
| a swarm with piece maps | Adapts to unequal links, at the price of per-piece state and many connections. Not built. |
| **a chain** | size / bandwidth + depth × hop delay. Chosen. |

The tracker's whole policy is "the executor of this zone that serves the fewest, at the nearest generation". That builds the chain, uses warm holders,
and closes the chain over a dead member. Each transfer has a fixed rank and waits only for lower ranks, so no cycle can form, even across trackers.

A request lists frames of chunks, and the server sends them in the order in which it gets them. So the first executor may read storage in any order.
Cold executors group the same frames, and forward the verified compressed bytes as they are: only the first one compresses.

A fault in a chain slows everyone after it. A sender says in each frame and heartbeat whether it is itself waiting, so only the next executor changes its source.

## On one machine

`go test ./test/fanout -v -executors 150 -bytes 30000000 -targets`; 20.5 MB compressed, manifests included. Single runs.

| | storage sent | most received | slowest mount |
| --- | --- | --- | --- |
| 8 idle cores | 3.03x | 1.01x | 11.5 s |
| the same, `--no-peer-sharing` | 153x | 1.09x | 7.8 s |
| 32 shared cores, load average 300 | 3.02x | 1.01x | 5.2 s |
| the same, `--no-peer-sharing` | 154x | 1.08x | 7.4 s |
| the same, the first peer of each zone sends wrong bytes | 5.8x | 1.05x | 3.7 s |
| uploads capped at 3.75 MB/s; the tracker and 50 relays killed | 6.4x, to survivors | | 16.1 s |
| the same, paused | 3.4x, to survivors | | 16.2 s |

Where the processors are the limit and the links are free, sharing can be slower. The first version had 3.22x and 1.08x with 12 executors. It
cut the chunk list into storage batches at arbitrary points, and two batches that cut one compressed frame both read it. Ending batches after a maximal chunk gave 3.01x and 1.003x.

## On separate machines

150 one-core virtual machines in three zones and five two-core storage nodes. Every link was capped at 200 Mbit/s each way by a user-space tunnel that runs on the
same cores, and speeds vary between runs. The workspace was 1 GB of random bytes in 10,000 files, so size / bandwidth is 40 s. All mounts that ran had the right checksum.

| each row adds to the one above | first executors | slowest | storage sent | most received |
| --- | --- | --- | --- | --- |
| 4 readers in path order, while the packs were being erasure coded | 67 s | 70.6 s, 1.77x | 3.23x | 1.13x |
| 6 readers from random positions; coding had finished | 51-54 s | 57.1 s, 1.43x | 3.27x | 1.11x |
| hedge delay of up to 4 s, was 1 s | 52-56 s | 58.7 s, 1.47x | 3.15x | 1.07x |
| 12 readers, run 1 | 53-60 s | 66.4 s, 1.66x | 5.39x | 1.11x |
| run 2 (3 executors did not restart before it; the cause was not recorded) | 46-50 s | 56.3 s, 1.41x | 3.18x | 1.08x |
| run 3 | from 47 s | 55.5 s, 1.39x | 3.13x | 1.05x |
| **8 readers, and a new connection to a stalled only source**, run 1 | from 51 s | 61.5 s, 1.54x | 4.09x | 1.07x |
| run 2 | from 47 s | 55.0 s, 1.37x | 3.11x | 1.06x |
| run 3 | from 48 s | 56.7 s, 1.42x | 3.13x | 1.05x |

The time target is missed: the median of the final three runs is 1.42x. One of them also missed the storage target.

- The expected bottleneck was the depth of the chain. It is not: 49 hops add 3 to 9 s. The first executor of each zone is slower than that against the ideal, because its requests
  and acknowledgements queue behind what it relays. A plain TCP relay over 10 such machines kept 94% of a 400 Mbit/s link.
- In the first row all three first executors finished within 0.4 s of each other. In path order they read the same data shard at the same time, and shared its node's link. The run also overlapped
  the coding, so the gain of the second row has two possible causes.
- Hedges on a full link are waste, and a lost one makes the client avoid a healthy node for seconds, by reconstructing at three times the bytes.
- More readers fill the link but starve the relay. In each run with over 4x, an executor left its source as stalled or slow and went to storage. Pacing the first executor's reads is the next thing to try.
- At 400 Mbit/s the one-core machines were out of processor time (a third for the executor, a quarter for the tunnel, up to 20% stolen): a chain of 10 took 1.55x and 1.83x.
- Small workspaces pay the same hop delays: 128 MB took 8.4 s, or 1.64x. With `--no-peer-sharing`, 118 of those 150 mounts failed as `busy`, and the last call ended after 91 s.
  One refused batch failed a download that was progressing. Such a batch is now repeated; that was not measured again at this scale.

## Idle storage is faster than a peer

A holder reads, hashes and compresses what it sends. For 400 MB, compression was a third of all processor time, and the mount took 840 ms against 530 to 640 from storage.
A download of under 256 MB also had only one stream, which moved about 200 MB/s.

| option | verdict |
| --- | --- |
| send uncompressed bytes on a fast link | An executor would receive up to 1.7 times the compressed size on the benchmark's data, and a sender cannot tell a slow link from a busy receiver without `TCP_INFO`. Not built. |
| keep compressed frames on disk | 60% more cache, and as many more new pages in each cold mount. Not built. |
| **up to 8 streams from a complete holder** | Kept. It cannot remove the processor time: 2 GB took 4.0 to 4.8 s, against 2.1 s from storage. |
| **storage, while it has bandwidth to spare** | Chosen for a download of at least 32 MiB that is alone in its zone. |

Each tracker charges a token bucket of 64 MiB/s for every download that it sends to storage, also those that have no peer. At 25 GB/s of cold traffic on five trackers that is 1.3%,
which the tracker's test simulates. A crowd still forms one chain per zone. The price is cross-zone bytes for erasure-coded packs, which `--prefer-peers` avoids.

When a zone lost its executors, the tracker offered them for 16 s, and each cost a download 3 s. It now withholds an executor after 7 s without an announcement. That was not measured on separate machines.

## A silent tracker

A timeout of 2 s set the p99 of all runs when one storage node was paused. A short timeout alone would split a zone over two trackers whenever the machines are busy.
So after 100 ms the caller probes the next tracker, and gives up on the first after 300 ms more, or 20 times the probe's round trip if that is longer.

## Switches

`--peer-upload-rate` is off because a cap on one relay slows every executor after it. `--no-peer-sharing` is off for the figures above.

## Details

[The manual](../docs/cache.md) has the rules. These hold too:

- A download is cut into batches of 2 MiB. Each storage node and up to eight peers have two or three in flight, so a faster source serves more.
- Executors tell the workspace's tracker which chunks their reads waited for. It keeps the latest 4,096 of these read hints in memory.
  A cold mount at once requests those that were reported twice. Hints need peer sharing.
- A download of at least 512 KiB asks the tracker for sources, and again each second.
  It gets up to five holders in its zone, and the executors that began the same download just before it.
  Those relay verified chunks while they are still downloading, so storage sends about one copy per zone to simultaneous mounts, or two if their runs read everything on demand.
  An executor serves up to 64 requests at once.
- A silent peer costs 3 s; twice that if it was delivering; 15 s if it claims to wait for its own source.
  The tracker stops offering a peer after 7 s without an announcement.
- A slow peer is left when a batch takes 3 s. While storage is a source too, a batch that takes 100 ms more than three times the mean goes elsewhere.
- A dead tracker costs nothing, and a silent one 0.4 s once, or up to 2 s if the next tracker is slow too. Storage may send more copies.

## Traffic and memory

| case | result | command (`go test -tags integration ./test/fanout -v ...`) and hardware |
| --- | --- | --- |
| 150 cold mounts of 30 MB on 150 executors | Storage sends 3.03 times the compressed size (153 without sharing); an executor receives 1.01 times. | `-run Copy -executors 150 -bytes 30000000 -targets`; 8 EPYC cores |
| the same with 1 GB of random bytes, on 155 machines with 200 Mbit/s links | The slowest mount takes 1.37, 1.42 and 1.54 times size / bandwidth. Storage sends 3.1, 3.1 and 4.1 times the size. | `snapws mount` on each; one-core virtual machines |
| one line appended to a 200 MB file | The commit writes 568 kB to sockets and files. A stale executor receives 271 kB. | `-run Append` |
| executor memory | 239 MB at most in a cold 3 GB mount. With 301 workspaces just mounted, 482 MB, and 93 MB after 20 s idle. | `-run - -bench Memory` |
