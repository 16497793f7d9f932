# One scheduler for downloads and misses

## The problem

A download came from one peer, or from storage in path order. On separate machines one source gives 60 to 95 MB/s and five give 350 to 460, so a
cold 2 GB mount took 11.6 s, and the p99 was worse with peers (19 s) than without (12 s). A miss asked for a location, and then for a whole frame.

## The design

| part | choice | alternative, and why not |
| --- | --- | --- |
| unit | Batches of 2 MiB in path order. A storage request also takes the chunks that share its frames. | Batches by frame need every location first, which a download from peers never needs. |
| a burst | Up to five holders and earlier transfers as sources. A transfer waits only for lower ranks. | Owners of batches, or exchanged bitmaps, would make the second executor of a zone faster too. Not built. |
| storage beside peers | When a run waits for 32 MiB or more, and no transfer is ahead in the zone (at most one, for a scan). | The tracker's budget of spare bandwidth also gave it to downloads that nobody waited for. |
| a miss | Locations are resolved in the background. The holder decodes the frame and sends only the chunks. | A peer needs no location, but has four busy cores and no open connection. It is the fallback. |
| a scan | Streaks of neighbouring misses. | A count of misses cannot tell six light runs from one full read. |
| hints | Kept by the tracker. Only those reported twice are fetched ahead of the readers. | A chunk that one run missed is usually random, and fetching it competes with real misses. |

The limits on requests belong to a download. With limits for the executor, two executors that relay two workspaces to each other could each fill them with waiting requests.

## Measured

Virtual machines 3.5 ms apart, behind tunnels that use their cores: five storage nodes of 8 cores with erasure-coded packs, and 12 executors of 4.
Caches were empty and the page cache was dropped. LARGE is 2 GB in 80,000 files, and 1.35 GB on the wire. These are single runs on noisy machines unless a count is given.

| case | result |
| --- | --- |
| `--complete` mount of LARGE from storage | 10.8, 8.4 and 8.5 s on one machine, where a program that only fetches 2 GB (1.17 GB on the wire) took 5.2 and 5.0 s. 6.3 s against 4.7 and 4.2 s on another. |
| cold mount of LARGE and 100 scattered files | 0.88, 0.93 and 0.99 s. A miss takes 5.0 to 5.6 ms, of which storage takes 1.0 to 1.9. |
| 72 such runs at once on 12 cold executors | 1.0 to 2.1 s. A miss takes 7 to 13 ms. |
| the same with one run on each executor, and one storage node cut off | 1.4, 1.5, 1.5, 1.6 and 2.5 s |
| cold full read of 623 MB, 8 threads | 3.6 s from storage; 3.2 s with three peers, which served 39%. Both fetched 457 MB. |
| cold full read of LARGE | 12.1 to 14.0 s. In the slowest, the download ended after 7.5 s. |

Full reads are bound by the processor. In the complete mount's profile, writing new pages of page cache is 54% of the executor's 14 s, and
decompression, hashing and receiving are 8 to 10% each. The tunnel takes another 6 to 10 s.

### Requests in flight

A full read of 623 MB with a cold light run of 60 files beside it, on five executors at once. Medians of ten, with the range of the full read.

| for each source, in all, batch | full read, s | light reads, s |
| --- | --- | --- |
| **3, 20, 2 MiB** | 4.8 (3.5 to 7.3) | 1.24 |
| 2, 10, 2 MiB | 5.4 (3.6 to 6.6) | 1.27 |
| 2, 10, 1 MiB | 5.6 (4.6 to 8.6) | 1.17 |
| 3, 20, 2 MiB, second series | 4.9 (3.0 to 6.4) | 1.09 |
| 5, 28, 2 MiB, second series | 4.4 (3.3 to 7.7) | 1.22 |

The guess that fewer requests would protect the light run was wrong: beside a full read, its misses take about 20 ms whatever is in flight.

## What failed

- **The first test for a scan counted any three neighbouring misses**, and a file of three chunks is that. In the burst, three of 12 executors began a scan,
  each later miss waited for a batch, and the slowest light run took 6.9 s. Streaks within a file now count only from 28 MiB on, and
  a scattered miss never waits for a scan. The slowest then took 2.1 s.
- **A node that lost one hedge was avoided for 2 s.** The tunnels delay healthy nodes now and then, and one executor reconstructed 149 of 2,389 MB.
  With 200 ms, which grows fourfold, the same trace gave it 64 of 2,668 MB.
- **Pausing uploads to peers for misses** showed no gain by itself in one replay of a trace of 120 runs, whose slowest light runs were 1.6 s before and 2.3 s after. Those ran beside full reads.
- **Streaks within a file still started a scan from 28 MiB on.** In a burst of 144 light runs on 24 executors, the same run took 16.0, 12.0 and 13.4 s in three
  trials, and no other over 2.8 s. A goroutine dump showed its misses waiting for batches: a scan leaves them to relays, which download in another order.
  Letting a miss overtake a relay's batch did not help by itself (the third trial). Once windows within a file no longer counted, the run took 5.1 s.

- **A window within a file moved only when the reader passed its end**, so the download stood still once for each window. Now it moves with each miss, up to 32 batches.
  A cold file of 185 MB took 1.38, 1.75 and 1.93 s before, and 0.98, 1.28 and 1.34 s after, alternating. With data shards in rotation, it took 0.58 to 0.75 s on four machines.

The hints [showed no gain](real-size.md) on the benchmark, whose runs read random files. Where runs do read the same 100 files, the first two executors took 0.40 and 0.73 s, and the next two 0.22 and 0.18 s, so they stay.
The shorter hedge delay for misses, which followed the run with a node cut off, has not been measured.
