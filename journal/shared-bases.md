# Forks that share their bases

## Problem

A fork copied every row of its source: 0.9 s at 80,000 files and 12 s at 800,000 (`docs/performance.md` at 1e12859).
`commit --to-fork` sent the whole manifest. An executor that held the parent downloaded all of it again for the fork, because the cache was keyed by workspace.
Agent platforms fork a template for each attempt, so all of that is on a run's path.

## Storage

Rows are multi-version, so a pinned generation is already immutable. A fork is therefore a record with a list of up to four (workspace, generation)
pairs, and a lookup tries them in turn. `state/bases.go` has the invariants. No stored row changes, and the rule starts with format version 2.

| question | options | choice |
| --- | --- | --- |
| data model | A content-addressed tree; pins on versioned rows. | Pins. A tree was not built: it rewrites all stored data, and conflicts still need rows. |
| a chain deeper than four | Copy every layer above the root: 73 kB of state per fork in a chain of 200. Copy the nearest layer, and the next while it has at most twice the rows so far: 16 kB, and 27 kB in a chain of 1,000. | The second. Each fork committed 20 new files (`TestForksAddLittleState`). A fan takes 4 kB per fork either way. |
| "a removed directory has no children" | Version the child counts, which older data lacks. Let the leader attach the count, which would change the hash that binds a request ID to its content. Count in apply. | Count in apply, only for an inherited directory that a delta removes, and resume after 8,192 paths (I4). |
| the keyed sum of an old generation | Recompute it, which reads every row; store it with each generation. | Store it. A generation from before version 2 has none, and is copied as before. |
| `commit --to-fork` | A fork and then a commit, which shows the parent's content under the new name in between and gives generation 2. An import with a parent. | The import. It names the parent's keyed digest, because generation numbers repeat after a restore of the cluster. |

The collector prunes a tombstone once no older row stays. In a fork the older row is in a base, so the file would return.
With that one condition removed, `TestFileThatAForkDeletedNeverReturns` and `TestRandomForkFamiliesMatchTheModel` both fail.

## Executor

The cache, the layers and the peers use the root's ID. A manifest's key is (fork, generation). Packing a hash of the fork into the generation number
would have changed fewer lines, but "newest" and "complete" compare those numbers, and storage needs the real ID for a difference.

- A new fork has its parent's keyed digest, so its first mount finds the manifest without another round trip.
- Otherwise storage computes the difference from a cached relative: the paths of the layers above their common base, and those that changed between its two generations.
- Segments and downloads are shared, so a batch can hold chunks that its workspace lacks. After `not_found`, each chunk is read in a workspace whose pinned manifest has it.

## Results

`go test ./test/forks -run XXX -bench Forks -benchtime 1x` on an idle 32-core AMD EPYC, with three storage nodes on loopback. One run of each size.
The figures are medians of 15 alternating rounds, in ms, through the Go client. A commit has 20 small files.

| | LARGE | 800,000 small files |
| --- | --- | --- |
| fork | 1.9 | 2.0 |
| fork of 20 files, in the same cluster | 2.2 | 2.2 |
| commit | 4.4 | 3.7 |
| restore of a generation that is 20 files away | 6.8 | 6.5 |
| `commit --to-fork` | 8.4 | 7.7 |
| first mount of a fork beside its parent | 4.6 | 2.6 |
| warm mount of the parent | 5.4 | 3.1 |
| bytes fetched in a round of three mounts and three commits | 2.7 kB | 2.7 kB |
| growth of the cache in that round | 84 kB | 84 kB |

| LARGE, one commit in each fork | fan of 1,000 | chain of 1,000 |
| --- | --- | --- |
| growth of a storage node's directory per fork | 7 kB | 28 kB |
| median mount / commit while it is built | 4.8 / 4.5 | 8.7 / 4.6 |
| mount / commit of the first fork afterwards | | 5.4 / 5.2 |
| mount / commit of the last fork afterwards | | 5.4 / 5.1 |

A run of LARGE at a load average near 200 had the same sizes, and took up to four times as long: restore 20.5 against a commit of 13.6,
a fork's first mount 10.1 against 11.0, and the last of the chain 15.8 / 13.6 against 13.4 / 11.4.

## Costs

- A base keeps its whole generation, also the files that every fork has deleted, and keeps the parent's later tombstones as a tag does.
- A lookup of an inherited path takes up to five seeks.
- Every fork of a workspace that has four bases copies that workspace's own rows.
- A restore across collected generations scans the workspace's own rows, as before.
- A root and its forks are evicted together, so one mount keeps the cached content of up to 64 of them from an unrelated workspace that needs room.
- A fork that reuses an inherited chunk never drops a lost pack of its own, because its marks are not all in its own packs.
