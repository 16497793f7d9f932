# Purges, usage and size limits

## Problem

Nothing could be erased before the retention ended, and expiry would not have erased it either. A search for a committed marker finds it in six kinds of file:
packs and shards, the Raft log, the state's tables, a set-aside `raft.corrupt`, executors' segments, and their mount stores, which hold a pending commit's inline chunks.
Collection keeps a pack that is 85% live, Pebble keeps a deleted value until a compaction happens to reach it, and a cache keeps dead chunks until they are half of a segment.

## Design

A key per generation, erased instead of the data, was not built: generations share chunks, existing data has no key, and the cache must be plain for EROFS.
So each holder erases its own files, and says how far it is. `state/purge.go` has the three steps and their invariants.

| question | options | choice |
| --- | --- | --- |
| unreadable at once | Delete the generation records; one number in the workspace. | The number. It is one bounded entry for any history, and a fork's base can stay stored below it. |
| who must answer | The tracker's holders, which are soft state; a record per executor and workspace, which adds a write to each mount and lacks older caches; every session. | Every session. The price is that executors which are gone stay listed until they are revoked. |
| how executors hear | The lease renewal, which takes up to a minute; a push to the peer port, which may be off; a poll. | A poll every 4 s on average, answered from the cached global record. |
| an executor's progress | One index; an index and the purges that still wait. | The second. With one index, a mount that shares a segment with one purge would keep its executor in every later one. |
| forks that copied | Ignore them; rewrite their packs too. | Rewrite. A fork of version 1 copies all inline chunks and shares all packs, so it held a secret that its source had deleted before the fork. |
| stored results | Scan all results; store them without the commit message. | Without. A replay reads the message from the generation. |

### Pebble

`Flush` and `Compact` are not enough, as Pebble's source shows; `TestEraserRemovesADeletedValueFromEveryFile` has a case for each reason.
A manual compaction does not rewrite a table of the last level unless something above overlaps it, and a value gets there beside its tombstone if any snapshot was open.
Write-ahead logs are recycled, up to 33 for the Raft log, and keep their old bytes. A replaced table stays while an iterator uses it.

The eraser waits for older snapshots, and writes a range key deletion over each range. That changes nothing, and overlaps every table. Point tombstones at the ends of a range
would be elided before they reach the last level, and writing the live rows again would need the apply lock. Turning recycling off would cost every commit,
and reopening the log would stall it, so the file system under Pebble replaces only the logs that existed at the purge.

All inline chunks are compacted, not only the workspace's: a deleted checkpoint had its own ID, and nothing records it. That cost grows with the cluster, and was not measured at scale.

### Uploads that no commit named

A refused commit or an early upload leaves packs for ten minutes. Waiting for those breaks the promised minute, and raising the upload horizon cancels every upload in the cluster.
The first version dropped every such file after 20 s. A request starts again only four times, so regular purges could have failed any import over a slow link.
An upload now names its workspace in a header, which the node keeps in memory, and only those of the purged workspace or of no known one are dropped.

### Not built

A base keeps its whole generation. Marking only the rows that some fork still shows would let a fork erase an inherited file, but it costs forks times rows, and breaks the rule
that every row of a layer has its chunks. The fork is named in `remaining` instead.

## Usage

`stored_bytes` is a counter in the workspace's record. Summing on each call would read every pack record and up to 8 MiB of inline chunks per workspace.
The counter costs one point lookup per inline chunk, 8 reads in place of 7 for a one-file commit, because a chunk can be sent twice. The compaction debt needs no lookup, but counts such a chunk twice.
An older workspace's counter lacks a constant, as its keyed sum does, so the same entry completes both, and until then it is summed. `usage` of 15,000 workspaces takes 0.20 to 0.24 s.

The limit is not a path rule, because a client of the last release replaces all rules and would remove it.

## Time to erase

On a shared 32-core AMD EPYC VM at a load average near 30, with three storage nodes on loopback.

| `go test -tags integration ./test/purge -v` with | result |
| --- | --- |
| `-run UsageLists -workspaces 15000` | `snapws usage --json` takes 0.20 to 0.24 s. |
| `-run NoFile` | With 4 MB of packs, the running storage nodes are done after about 1 s, and the executors, which poll every 2 to 6 s, within 6 s. |

With five storage nodes at a load average above 100, a purge that rewrote 300 MB of packs and cancelled a refused commit's upload had an empty `remaining` after 20 s (one run).

## Details

[The manual](../docs/purge.md) has the rules. These hold too:

- Nodes erase all purges that are waiting in one round, and storage nodes pause for as long as a round took, up to 10 s.
  Each call reads the ancestry of all workspaces twice.
- Packs that have any dead chunk are rewritten: those of the workspace, of the forks that copied it, and of the source of a `commit --to-fork`.
  Their uploads that no commit has named within 20 s are cancelled, and sent again.
- An executor asks storage about its cached generations of the same root, drops those that are not retained, and rewrites that root's segments that have dead chunks.
- An unknown name and `discard-lost` do that for every cached root, and compact the whole state. An executor that was down for over 7 days may also check every root.
- A fork keeps the whole generation that it started from, also files that it has deleted since.
  So if its source is gone, its own purge lists each fork of that source which has overwritten or deleted an inherited file.
- Storage knows the lost or expired source of a `commit --to-fork` only by the name under which it was mounted.
  So each purge of an unknown name lists the fork until the next declaration, in which `--fork WS=NAME` says that the source had that name.
- Until `discard-lost`, a cache keeps a lost generation, which may be the only copy, unless you purge its own workspace.
  `delete --purge` of a lost workspace erases it on each executor that used it under that name.
- Results recorded by release 1e12859 keep their commit messages until the retention ends.
