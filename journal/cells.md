# Several cells

## Problem

One log stopped at 650 to 840 runs a second, and more nodes added nothing, because every commit reaches a majority of all of them.
Tuning raises that ([apply-throughput.md](apply-throughput.md)), but each node still holds the whole state.
The target of 5,000 runs a second and 2,000,000 workspaces needs independent logs, behind the same socket and the same promises.

## Decisions

**A workspace ID names its cell.** The cache, the trackers, the eraser, a stored mount, a pending commit and a checkpoint's ID all have an ID and no name.
A cell field in each meant new fields in four stored formats, and a lookup in every cell for `checkpoint --delete`. Instead an ID outside of cell 0 starts with
a 48-bit marker and the index, which leaves 72 random bits. No format changed, and old IDs are in cell 0 by the same rule.
A later move of a namespace must therefore copy under new IDs, as a fork across cells does. The map is by name, so that stays possible.

**A cluster ID names its cell,** as `DEPLOYMENT/CELL/RANDOM`. Raft's transport, the data directory and the backup location already refused another cluster ID,
so cells cannot mix, and consensus needed no change. A restore under the same CA draws a new ID, and so a new fence index. Revocations use only the first part.

**A cell refuses what it may not have, and the caller looks again.** I first gave each cached entry the epoch of its cell. That leaves a window after a restore, and a race
for an unassigned name, in which ordinary calls would exit 75. With a refusal that the router retries, the cache needs no invalidation and no sync, and a process
that knows one cell sends every call there without a lookup. So one cell costs nothing on the run's path. The refusal has the code `unavailable`, which is what release 53cc2b5 then reports.

**A lookup asks cell 0, and after 100 ms every cell.** A cached map alone fails a new executor while cell 0 is down.

**An assignment is two log entries:** cell 0 assigns, and the cell claims. Reading the cells' lists after a loss is not enough, because a claim of the lost history can still be in flight.
So a claim carries cell 0's epoch, and cell 0 changes the epoch that a cell accepts before it reads that list. Whoever finds an assignment without its claim completes it.

**The list of cells is in the identity directories of cell 0.** In the log it would be lost with the map, and a restored cell 0 would not know whom to ask.
A cell is opened only after every member has stored it. Executors get the list with each heartbeat, so adding a cell restarts nothing.

**New namespaces go to the cell with the fewest.** A hash would give an added cell only its share of the new ones. Following a fork's source would put all tenants of one template in one cell.

**Each cell has its own limits in an executor.** I began to share the upload and read budgets, to bound memory. But calls that wait for a stopped cell then hold every slot. The mount queue had the same fault.
The limit on running calls and the slots of background downloads are still shared.

**A fork across cells brings its ancestry.** The alternative was for the source's cell to record outgoing forks, and for a purge to iterate between cells. That record can be lost in a restore,
and must never be pruned. With copied records, each cell runs the ordinary purge for the same ID, and finds its holders in one round, also for a chain that returns to the first cell.
It also names the ancestors to which a mount may have uploaded the content before `commit --to-fork`, so that their cells erase those uploads. The price is that a purge needs every cell.

**Every executor holds a session in every cell.** Starting one at first use would save heartbeats where executors are dedicated to cells. But a purge waits for each session,
and an executor that lost its disk would no longer know where it has one. With random placement every cell is in use anyway.

## Wrong guesses

- An import from a tar stream could be repeated like any call. Its stream is consumed by then, so the second attempt would have created an empty workspace. It now reads the archive once.
- A fork could route its source, and inside that its target. The inner retry then repeats the source's refusal until it times out. Both are resolved in one loop.

## Measured

On a 32-core AMD EPYC VM that ran nothing else, with three storage nodes in a cell and all on loopback. The builds alternated three times, and each cell of the table is the range.
The times include the start of each command, which became faster for other reasons. So the second column shows only that one cell has no visible cost.

| 100 commands in a row | 53cc2b5 | one cell | three cells |
| --- | --- | --- | --- |
| `create`, each in a new namespace | 2.15 to 2.34 s | 1.77 to 1.88 s | 2.12 to 2.17 s |
| `log` | 2.07 to 2.25 s | 1.67 to 1.81 s | 1.70 to 1.76 s |
| `list` of 100 workspaces | 2.17 to 2.37 s | 1.93 to 2.15 s | 1.98 to 2.01 s |
| `fork` of an empty workspace into another cell | | | 2.09 to 2.25 s |

An assignment thus adds about 3 ms. A fork of 500 MB in 10,000 files into another cell took 1.41 to 1.68 s, their import 0.99 to 1.30 s, and a fork within the cell 20 ms.

For the scaling, each cell had five of the machine's CPUs, and three more for `bench scale saturate --cell N --executors 200 --workspaces 5000 --duration 8s`.
All executors were simulated, and each used one cell. No call failed, and no answer was wrong.

| | first | second | third |
| --- | --- | --- | --- |
| one cell, runs a second | 3,127 | 2,839 | 2,798 |
| four cells | 7,640 | 9,001 | 8,645 |
| ratio | 2.4 | 3.2 | 3.1 |
| worst p99 of a call, with four | 63 ms | 48 ms | 48 ms |

That misses the target of 3.5 times. Each leader used the same 2.05 cores with four cells as with one, and cells exchange nothing on a run's path. So I suspect the machine's shared caches,
hardware threads and kernel, but have not shown that. Only separate machines can.

## On separate machines

The question that one machine left open: do four cells reach 3.5 times one when they share no processor, cache or kernel, and do they hold 5,000 runs a second for ten minutes at full size?

The build was 62d0086. Each cell had five 4-core AMD EPYC virtual machines and 500,000 workspaces, and one of 8 cores for `bench scale`. Two more each had a real executor, which ran `snapws bench` on all four cells.
User-space network tunnels took half a core of each leader, and the hosts 3 to 10%. Machines differed by up to 2x, and so did one cell from minute to minute. Each row is one trial.

| in this order; runs a second | cell 0 | 1 | 2 | 3 | p99 of a call |
| --- | --- | --- | --- | --- | --- |
| all at once for 12 s, 128 calls in flight, 10,000 open runs each | 2,275 | 1,758 | 1,498 | 2,478 | 69 to 124 ms |
| open loop, 100,000 open runs and 2,000 busy executors each: offered | 1,400 | 1,150 | 1,000 | 1,450 | all fell behind within 2 minutes |
| the same with 1,000 busy executors and 1,500 nearly idle ones | 1,400 | 1,150 | 1,000 | 1,450 | all fell behind within 4 minutes |
| the first row again, one cell at a time | 2,057 | 1,377 | 1,127 | 1,347 | 114 to 177 ms |
| the third row for 6 minutes, with 64 calls in flight in place of the open loop | 1,404 | 1,213 | 971 | 1,307 | 80 to 115 ms |

- **Cells add up.** None was faster alone, and the first row's 8,009 are 3.9 times the fastest cell alone. That comparison flatters, because the aborted trials had left history and pins: within the first row the factor is 3.2, since the machines differ.
- **5,000 a second for ten minutes is missed.** With the nearly idle and the real executors, the last row has 4,979. The time allowed no more than six minutes.
  No call of the simulated executors failed in it, and no answer was wrong. The real ones saved all 8,369 runs, with a p99 overhead of 227 to 409 ms.
- **I guessed the open loop's rates from trials of 12 s,** at about two thirds of each. A cell sustains only 53 to 69% of that short trial's rate at full size, so the guess left no slack. [overload.md](overload.md#busy-workspaces) has what followed.
  During those overloads the real executors had a p99 of up to 55 s, and still saved every run.
- **The simulated executors flatter too.** Each has a session in one cell, where a real one has it in all four. So a cell had 2,500 sessions, and not 10,000.
- **Against the release,** a fifth cell first ran 53cc2b5 and was then upgraded in place: 705, 632 and 712 runs a second, and then 953, 1,145 and 586. In the slowest trial the leader used only 1.6 cores, and I did not find out why.
