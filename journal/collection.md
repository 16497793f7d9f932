# Collection and compaction

Storage must stay bounded at a million commits a day, without freeing anything that a run, a tag or a commit in flight needs (I7).
Measurements are from a 32-core VM that was heavily shared (load average 75 to 280).

## Finding garbage

- **Reference counts per chunk.** Exact and incremental, but every commit would read and write one more record per chunk in the serial apply
  loop, and a 3 GB file has 12,000 chunks.
- **Follow each expired generation's list of changed paths.** It misses rows that a tag or a pin kept at that time, and it cannot tell
  whether another file has the same chunk.
- **Mark and sweep one workspace on a snapshot** (chosen). Commits pay nothing. It is safe because a commit can only reuse chunks of
  generations that were retained at the snapshot, and anything written later is not swept.

A scan costs O(rows), so it has to be rare. A busy workspace has something to expire every moment, and a queue ordered by the next expiry
would scan it continuously. A full pass therefore waits an eighth of the retention. Inline chunks cannot wait 21 hours, so there is also a
pass that reads only the head and keeps every chunk. Both are driven by a queue in the state that has only workspaces with work:
with 1,000 idle workspaces, a poll reads 2 records.

## Races that shaped it

- **Conditioning the swap on the versions of the replaced packs is not enough.** With a chunk in two packs, two collectors can each drop one copy, relying on the
  other, and neither touches the other's pack. Conditioning on the head would starve. Swaps use an epoch per workspace that only swaps advance.
- **An open stage has packs but no rows yet**, so marking cannot see its chunks. Nothing written since the oldest open stage began is swept.
- **A fork copies in steps while its source is compacted.** Chunks only ever move from the inline table into packs, so a fork copies inline chunks first and
  pack references last, and starts those again if the epoch changes.
- **Pruning takes several commands.** Removing a tombstone before the row under it would bring a file back in between, so rows go oldest first.
- **A mount can commit 100,000 times.** A pin record per commit would make closing it unbounded work. The generation names its mount instead.

Each race runs at each of the ten positions in a pass (`internal/storage/gc/race_test.go`), and the model test injects commands, failures and
second passes between any two steps. We removed eleven safety checks and policies one at a time, and some test caught each.

## Which packs to rewrite

Density and geometric merging bound the space and the number of packs. They do not keep a cold mount fast: with seven days of history every chunk is
live, and the head's small files lie scattered through frames of 256 KiB that are otherwise history. So compaction writes the head and the history into separate
packs, and a third rule measures what a cold mount would read for nothing. Without that rule `TestRetainedHistoryDoesNotSlowAColdMount` fails.

A cold mount of 4,000 files (30 MB) after 100,000 one-file commits, against a fresh import of the same tree; medians of nine alternating runs
(`go test ./test/retention -v -run Cold -commits 100000`):

| allowed waste | after | fresh | edited | ratio | MB fetched, against 29.8 |
| --- | --- | --- | --- | --- | --- |
| 20% | automatic passes | 357 ms | 443 ms | 1.24 | 35.0 |
| 20% | `gc` | 404 ms | 515 ms | 1.28 | 38.7 |
| 10% | automatic passes | 169 ms | 188 ms | 1.11 | 30.2 |
| 10% | `gc` | 161 ms | 188 ms | 1.17 | 31.3 |

The goal is 1.25, and our first guess of 20% left no margin for the longer manifest scan, so the limit is 10%. We estimate that this doubles the rewriting that
small edits cause, and did not measure it. Each limit had one set of commits, at different machine loads, and the waste at its end can lie anywhere below the limit.

## Steady churn

Five storage nodes, `--retention 30s`, 8 workspaces with 233 MB of incompressible data, up to 40 runs a second, and only automatic passes. Each figure
is the largest of any node (`go test ./test/retention -v -timeout 0 -run Churn -churn 24m`, with the waste limit still at 20%):

| minute | runs | written MB | packs MB | state MB | log MB | RSS MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2,002 | 247 | 338 | 8 | 49 | 516 |
| 4 | 5,400 | 612 | 365 | 6 | 137 | 627 |
| 8 | 14,719 | 1,764 | 817 | 8 | 340 | 656 |
| 12 | 23,886 | 2,940 | 931 | 7 | 351 | 713 |
| 16 | 31,636 | 3,872 | 714 | 9 | 331 | 747 |
| 20 | 40,719 | 4,895 | 436 | 9 | 342 | 707 |
| 24 | 49,059 | 5,878 | 590 | 8 | 352 | 821 |

Packs (436 to 948 MB after minute 8), state and log level off. Memory does not show it yet: it still rose by about 10 MB a minute. The block cache and
the cache of pack indexes may take 576 MiB together, but we did not confirm that they are the cause. A later run of 35 minutes did level off (scale.md). After `gc`, every node held 1.013 times its share of the live bytes.

In the first seven minutes collection wrote 3.6 GB for 1.5 GB of commits. The one node that was alone in its zone received a copy of every
fresh pack, about twice as much as another node.

## Effect on the benchmark

`snapws bench --rate 111 --duration 25s` on an 8-core VM that this load nearly saturates, alternating the default retention with `--retention 1s`.
Compaction runs in both; only the second expires, marks and sweeps. p99 per run: 223, 143 and 165 ms against 163, 196 and 219. The medians differ by 19%,
and the goal is under 20%, but the spread is larger than the difference. The p50 rose in each pair, by about a quarter. On a 32-core VM the same comparison gave
147, 115 and 51 ms against 73, 47 and 47, which shows only the noise of that host and the order of the runs.

## Later measurements

On a shared 32-core AMD EPYC VM, with five storage nodes. Run each with `go test -tags integration ./test/retention -v -timeout 0` and the flags below.

| flags | result |
| --- | --- |
| `-run Churn -churn 35m` | With 233 MB live, 9.7 GB committed and `--retention 30s`, no node held over 0.68 GB of packs, 12 MB of state or 0.66 GB of memory. After `gc`, each held 1.015 times its share of the live bytes. |
| `-run Cold -commits 100000` | A cold mount of 30 MB after 100,000 commits takes 1.11 to 1.17 times as long as after a fresh import. |

## Details

[The manual](../docs/retention.md) has the rules. These hold too:

- Compaction runs after 1,024 inline chunks, 8 MiB of them or 16 new packs, and an hour after 32 KiB of inline chunks. It moves inline chunks into packs.
  It merges packs under 8 MiB geometrically. It rewrites packs when a cold mount would read over 1.1 times the newest generation plus 1 MiB.
- A pack that `n` workspaces share is rewritten only by one that uses under 85%/`n` of it. Each node runs one automatic pass at a time, or eight over small workspaces.
  They copy at most 64 MiB/s, and pause for three times their duration, up to 30 s.
- A full pass needs memory in proportion to the workspace's retained chunks.
- In a chain of more than four forks, one copies what its nearest ancestors changed; a generation from before format version 2 is copied whole.
- A mount that release 1e12859 made also gets `base_expired` if its first commit after the upgrade has a precondition or an atomic group, and is over 4,096 generations behind.
