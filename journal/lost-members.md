# After members were declared lost

## Earlier mounts

`declare-lost` and a restore both reuse generation numbers. A mount whose commit became generation 2 in the lost history has 2 as the base of
that path. When another commit took the number 2, the mount's next commit passed the conflict check and overwrote it.

| option | verdict |
| --- | --- |
| Make every lease overdue, as a restore did | A renewal before the first tick revives the mounts. |
| Send the base's digest with each commit | Each path has its own base, so a small commit would pay for a rare event, and old executors send none. |
| A command that the leader proposes after the override | It needs a record of which overrides were handled, and an upgraded cluster with an old override would expire its mounts again. |
| A fence index, set by the entry that removes a lost member | Chosen. It is one write, and the leader proposes no client's command until those entries are applied. |

A restore sets the same index. The rule is part of format version 2, so an override during a rolling upgrade fences nothing.

Log indexes are reused too. A read that names an index which the node has not reached becomes a linearizable read, where it would have waited until the new log got that far.

## Lost packs

A pack with fewer than `k` shards on members made the backfill, every backup and its workspace's collection fail for ever.
Deleting such packs from the catalog would hide the loss from `verify`, and would stop a backup from naming the copy that its location still has.
So they stay, and whoever needs every pack skips them. Collection drops one when every retained chunk of the workspace is found elsewhere.

## Dropping a copy

Removing one of five nodes lowers `f`, and the surplus replica was chosen by rank. With unnoticed damage on two holders, that could drop the only intact one.
Replacing a shard is safe, because the new one comes from a verified read. A change that lowers the number of shards now has the remaining holders
reread theirs first, which also schedules the repair of a damaged one. So does the removal of a member that a record still lists.
