# Purge by stored ancestry

## Problem

Ten known issues were an empty `remaining` while a fork or a cache had the content. Each came from inferring a history: from layers, copy links, a hash in a fork's ID,
the message of generation 1, equal files, shared packs, or the names and purge indexes that an executor remembered. Every such record ends at some time.

## Who descends from a generation

| option | result |
| --- | --- |
| Content reachability | Not built. An appended file has another hash, and every workspace with an equal license would be listed. |
| A flat list of up to 64 ancestors in each workspace | The first plan; not built. An agent that forks at each step passes 64, and would then be listed by unrelated purges. A declaration would have to rewrite every descendant. |
| **One record per workspace with its parent, kept while it has a child** | Chosen. It is exact at any depth, and a declaration changes one record. A live chain keeps two small keys for each expired ancestor. |

The migration records what layers prove, 256 workspaces per log entry. An import equals an earlier `commit --to-fork`, so both are unknown unless generation 1 is retained and empty.
IDs and messages only suggest a source to the operator. Dropping them would have made a careless bulk declaration worse than version 3.

Collecting every workspace's dead uploads at the migration would rewrite each pack that has a dead chunk. Instead, a purged workspace of unknown origin lists itself until its source is declared.

A holder's copies can be erased only after it is gone. A purge records a digest of its removed holders, and a repeat starts it again if that differs. This replaced the special restart for version 2.

## What a cache keeps

An executor polls one counter. Storage tells it which cached roots each purge concerns, and for each live manifest there whether it is retained, dropped or possibly lost.
The answers depend only on the current state, so after a loss or an upgrade the executor just repeats every purge.

| option | result |
| --- | --- |
| Check the whole cache at every purge | Not built. It would load every cached workspace and rewrite all dead chunks, and any long mount would delay every purge. Only an unknown name does that. |
| Each executor reports whether it has lost generations | Not built. A lost fork can be left as chunks without a manifest, which no report would show. |
| **Storage lists `lost_history` until `discard-lost`** | Chosen. It needs no evidence from executors, and erases nothing of value if they have nothing lost. |

## The model

`TestEmptyRemainingMeansThatNoDescendantOrCacheHasTheContent` runs random forks, commits to forks, deletions, expiry, renames, losses and purges on the state machine, with simulated caches.
A quarter of its histories start at version 3. Of the first 300, none gave a wrong empty answer. In four, a workspace that had expired before the upgrade was listed as its own unknown origin,
and no declaration covered it. In one, a name led to two records. Both are fixed.

It missed a third fault, because its commits to forks sent the source's current name, and an executor sends the one that it mounted. After a declaration, the purge of a lost workspace's later name omitted such a fork.
A declaration now answers only for the unknown names that were purged before it.

## What version 3 still needs

`purge_version3.go` writes copy links and disables tombstones as release 53cc2b5 does. This build plans no purge at version 3, and its executors report nothing then, so that release's `remaining` keeps listing them.

## Cost

`go test ./internal/storage/state -run '^$' -bench RepeatedPurge -benchtime 5x`, three alternating runs on a busy 32-core VM. A call now builds the whole graph twice. It was not optimized.

| forks | release 53cc2b5 | now |
| --- | --- | --- |
| 10 | 0.10, 0.11, 0.11 ms | 0.13, 0.18, 0.12 ms |
| 15,000 | 76, 76, 79 ms | 417, 450, 316 ms |
