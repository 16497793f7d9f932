# Backup and restore

## Problem

A backup must be consistent, incremental and taken under load, while collection replaces the packs that it is reading.
A restore must give the same generation numbers, because supervisors store them.

## Options

These were compared on paper; only the last was built.

| option | why not |
| --- | --- |
| Export each retained generation through the client API | No single instant across workspaces, and a pin per generation. Replaying cannot recreate the gaps that collection leaves, or authors and times, without new state operations that bypass the commit rules. |
| Copy a stopped node's data directory | One node holds only its shards, and the copy is tied to the old membership. |
| Load raw state rows through the log of a running, empty cluster | One command for the operator, but the state machine would need a raw write, a mode that suspends its timers, and an offset for every stored log index. |
| Snapshot of the state plus its packs, loaded offline by each founding node | Chosen. |

## Decisions

- **The new log continues the old numbering.** Rows, packs and inline chunks store the log index that wrote them, and
  collection sweeps only what is older than its own index. A log that restarted at 1 would never sweep restored data,
  and would reuse the indexes that identify writers and stages.
- **The backup's name is part of the cluster's initialization.** The first sketch took the name on each node's command
  line. Two nodes restored from different backups would then be replicas with different states, which Raft cannot detect.
- **The hold on pack files is soft state**, not a log entry. Without any hold, a long backup of many workspaces would
  nearly always lose some pack to compaction. A logged hold would need its own lease. A node that restarts forgets the
  hold, but the other shards suffice, and otherwise the backup reads a new snapshot and keeps what it has copied.
- **State pages end at keys chosen by hash**, so a changed row rewrites one page and not every later one.
- **Old leases are made overdue at restore.** Otherwise the pins of mounts that no longer exist would block `delete`
  and collection for a whole lease.

## Cost

Every founding node downloads each erasure-coded pack whole to compute its own shard, so a restore reads the backup
up to N times. Restores are rare, and the nodes work in parallel.
