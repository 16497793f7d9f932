# Faults on separate machines

## Why

On one machine a killed process keeps its page cache, so only a real power loss tests the fsyncs together with the
kernel. The same run checked that the deployment page is enough to set up a cluster.

## Setup

Commit 1dfec55, installed from its Debian package by the steps of `docs/deployment.md`. The machines had no running
systemd, so the daemons were started by that page's commands for other supervisors, and **the units were not exercised**.
Only `data-dir` was changed. Five storage VMs of 2 cores in zones a, a, b, b, c, and one executor VM of 4 cores in each
zone. Round trips between zones were 10, 15 and 20 ms, with 2 ms of jitter. A power loss killed the processes and dropped
every unsynced write in the data directory.

## Storage faults under the benchmark

`snapws bench`, 60 runs/s for 205 s on 40 workspaces of 5 MB, one shard per executor. One run.

| at | fault | p99 of the runs that arrived in the worst 10 s |
| --- | --- | --- |
| 8 s | power loss of two nodes for 12 s | 0.6 s |
| 33 s | zone a (two storage nodes and one executor) cut off for 15 s | 16.9 s |
| 58 s | power loss of all five storage nodes for 4 s | 7.8 s |
| 78 s | everything that zone b sends is lost for 12 s | 12.6 s |
| 96 s | one node destroyed, and replaced by an empty machine 57 s later | 0.15 s |

All 12,124 runs were saved, the model found no wrong answer and no lost commit, and `verify` was clean. The long waits
belong to the executor inside the cut-off zone. The longest interval without any accepted commit was 7.3 s, during the
loss of all storage nodes. The replaced node installed a snapshot and had caught up with the log about a second after its
start. Without faults the overhead per run was 57 ms at the median and 145 ms at p99, nearly all of it round trips.

## Power loss of all eight machines

Eighteen loops of `snapws run` wrote 200-byte and 900 kB files and logged each acknowledged one on a disk that the power
loss did not touch. The storage nodes lost power together, and the executors directly afterwards. After the restart all
1,203 acknowledged files were present with their hashes. Five mounts reported a pending commit, and a mount with
uncommitted, fsynced changes on each executor came back with them, uncommitted.

One executor found an upper directory without a record, which it logged and left on disk. The first guess was a new mount whose
record had not been synced, but a mount returns only after that fsync. The likelier cause is a finished unmount whose rename to the
trash was lost. Ended mounts now leave a tombstone. A test builds that state; the power loss itself was not repeated.
