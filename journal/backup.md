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
  and collection for a whole lease. A renewal can come before the first tick, so the mounts are also [fenced](lost-members.md).

## A backup that is paused

The first release renewed an expired hold as if nothing had happened. A `--keep 1` that was paused for 32 s, while a second backup ran,
then deleted that backup and kept its own, whose objects the second had pruned.

| option | verdict |
| --- | --- |
| A fencing token on the storage nodes | The nodes do not see the writes to the location, so a token fences nothing there. |
| Conditional writes in the location | Not every S3-compatible store has them, and no condition makes one object's deletion depend on another object. |
| Check the hold before each deletion | Kept, but not enough: a process can stop between the check and the request, and a request can be delayed. |
| Make a late deletion harmless | Chosen. The package comment of `internal/admin/backup` has the two rules. |

Packs needed no change, because a pack that left the catalog never returns. A page's content can return, so a stored page now includes the name of
the backup that wrote it, and the record maps the hash of its rows to that object. The first release ignores that field, and reads such a backup.
The price is that an interrupted backup's pages are written again, as are all pages in the first backup after an upgrade.

Simultaneous backups each asked all nodes at once, and gave up at any refusal, so all of them could fail. They now ask the node with the lowest ID first, and then need a majority.

## Object stores

The SDK's retries are bounded by a count, and its timeout covered only the response's headers. One loop now covers a whole operation, with the download, and a
watchdog covers every phase. Surviving 90 s of throttling and giving up within 120 s leaves 95 s for retries and 24 s for the last attempt.

The SDK's `config` package would read the credentials file, but links the clients of the metadata service, STS and SSO. An INI parser reads the three keys instead.

Root's backup was unreadable for the node's user. A group would also have admitted its other members, and a location owned by that user would let it redirect
root's writes with a link. So only the files change owner. A restore as root covers older backups, and machines with other user IDs.

## Cost

Every founding node downloads each erasure-coded pack whole to compute its own shard, so a restore reads the backup
up to N times. Restores are rare, and the nodes work in parallel.

## Details

[The manual](../docs/backup.md) has the rules. These hold too:

- Backups are ordered by a sequence number, not by the time in their names, and one with missing objects does not count toward `N`.
- `--keep` never deletes a backup of another cluster, and keeps a damaged record until `N` complete backups exist.
- The restored cluster records the missing part of a damaged pack as a lost pack, so its backups list that while a retained file needs it, or a fork keeps a base that has such a file.
  A backup reuses the location's copy of a lost pack. After any purge, it keeps only the chunks of that copy which its files have, and fails if the copy is corrupt.
- Throttling and server errors are retried for 95 s. A request that moves less than 16 KiB in 24 s is cancelled and repeated.
- An executor that keeps running with a new identity treats its mounts as after a loss, and one that restarts refuses the new cluster.
