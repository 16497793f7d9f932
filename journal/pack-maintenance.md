# Keeping I1: sweep, repair and membership changes

The catalog is replicated and the files are not, so every step that changes both has a window. These decisions were made
by reasoning about those windows, not by measurement. Erasure coding has its own entry.

## Which files may be deleted

A file that the catalog does not list is either garbage or an upload whose commit is on its way.

| option | verdict |
| --- | --- |
| Log an intent before each upload | Safe, but adds a round trip and a log entry to every large commit. |
| Delete by the file's age | A paused executor or a clock step commits a deleted pack. |
| Receipts carry the log clock, and apply refuses those below a monotone horizon | Chosen. A node deletes only what apply can never accept. |

The first plan stored that clock in the shard's header. Two uploads of one shard could then leave the older clock on disk and the
newer one in a receipt. Now the clock is only in memory, under a lock per shard that the sweep also takes. A file of an earlier boot counts as
stored when this boot caught up, which is no earlier than any receipt for it. The file is exactly what the uploader
sent. The price: an orphan stays for ten minutes after a restart.

The sweep reads the horizon before it scans the catalog. In the other order, a commit between the scan and that read could list a
file that the sweep then finds both unlisted and old.

## Who repairs

A node rebuilds its own listed shards without the log: a wiped disk changes no record. Changes of holders belong to one coordinator per
pack, by rendezvous hash over the writable nodes, so the work spreads and needs no lease. Two nodes that both think that they coordinate only waste
work, because `UpdatePack` is conditional on the record's version.

A damaged file is kept until its replacement is renamed over it. Reads fail over per range, so its other blocks remain a source.

The first version did optional work only when every node was writable, so one full disk stopped erasure coding, which is what
frees space. Changes that raise k now go on. A surplus replica is dropped only while every node
reports that it is repaired, since the listed shard of a recovering node may not exist yet.

## Background traffic on a slow link

Re-encoding was first limited to 64 MiB of packs a second per node, checked once per pack. On separate machines with links capped at 200 Mbit/s that was no
limit: while packs were re-encoded and read, the leader stepped down several times, apparently because heartbeats waited in the links' queues.
A lower constant only moves the problem to slower links, and one pack would still go at full speed.

Now the transfer itself is paced, one pack at a time, and the rate follows the probes that nodes exchange twice a second. It starts at 4 MiB/s, grows by a tenth while
in use, and halves when a probe takes 40 ms longer than its best. Three nodes re-encoded 120 MB over one link of 200 Mbit/s (`tc tbf`, on a heavily loaded machine), three runs each:

| | longest queue on the link, ms | seconds until all was coded, including a seal age of 8 s |
| --- | --- | --- |
| fixed limit | 127, 184, 250 | 20, 22, 26 |
| paced by latency | 25, 28, 34 | 26, 26, 30 |

Neither had an election in this setup, so it shows the shorter queue and not the cure. Repair, `gc` and executors' transfers could still fill a link's queue; link-pacing.md has their limit.
Re-encoding keeps this lower one, because it should also yield to them and to busy processors.

## Membership

The target is logged first. From then on f is the larger of the two memberships', and apply never counts a leaving node. Without the second
rule, a commit with a receipt from the leaving node could land between the leader's last scan and the removal.

| option for a joining node | verdict |
| --- | --- |
| It holds nothing until it votes | Cancelling a join is trivial. But going from 4 to 5 nodes would re-encode from 1.33x to 2x on the old disks, just when they are full. |
| Its shards count at once | Chosen. The same step goes to 1.67x, with the same bytes per old node. |

So a joining node cannot simply be dropped. Removing a running one promotes it first. A dead one stops counting after 10 s, and is removed once its
shards are replaced.

A change is refused unless f + 1 of the staying nodes accept uploads at that moment. Otherwise adding six nodes to three at once would stop commits
until two of them had caught up.

Shrinking from 9 to 5 in one step needs five replicas of everything for a while, because f stays 4 until the last removal. One node at a time needs at
most 2x. The commands therefore take one node, and wait.

## What the tests found

The first run that replaced a dead node on real processes failed outside this code: a client whose nearest node knew no leader asked that node forever.
A node that has not joined yet is such a node, and so is one that is cut off. The client now also asks another.
