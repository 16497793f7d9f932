# A flipped bit in the mount store

The mount store is the only record of a mount's base, of what it has saved, and of a commit that it may have sent. One flipped bit in a table made every start of the executor fail,
and its mounts could then be neither committed nor unmounted.

Pebble's source shows two quieter failures. A damaged last record of the log counts as a torn write, and the store opens without it. A damaged record of the manifest ends
the manifest, so whole tables are left out and then deleted. Neither gives an error. A forgotten pending commit breaks I5.

## Options

| option | verdict |
| --- | --- |
| Start empty, and keep the damaged files | Ends the crash loop, and the mounts cannot commit. It remains as the last resort. |
| Skip the damaged block | A mount that lacks one saved path takes its own commit for a conflict, or misses that it deleted the file. Rejected on paper. |
| Copy the mount's record into its private directory | It restores the base, but not the commit state. Rejected on paper. |
| An append-only file for each mount | It needs compaction of its own, since a pending commit carries its inline chunks. Rejected on paper. |
| **A second Pebble database, whose log is not synced** | Chosen. The same batches go to both, in one order and with a sequence number. |

At each start both replicas are opened read-only and read completely. The one with the longer intact prefix replaces the other, if they differ. A read-only open matters: a writable one
would replace a damaged manifest with a valid one that omits the tables. The manifest is checked separately, because a replica can lose a table and still have the newest sequence number from its log.

The mirror only reaches the page cache, which survives the end of the process. After a power loss it is behind, and is rebuilt from the primary. A power loss together with damage to the primary
therefore gives an older store, which is the case of an old disk in mount-state.md. Corruption that is found later marks the replica and ends the process, and the next start repairs it.

The mirror is inside the primary's directory, so whoever copies or restores `state/` gets both, and one lock covers them.

## Cost

2,000 synced writes of 1 kB, alternating, on ext4 at a load average of 74 on 32 cores. Processor time per write, in µs:

| | rounds |
| --- | --- |
| one replica | 218, 287, 231, 186 |
| mirrored | 324, 280, 228, 208 |

The wall time varied threefold on both sides. A test counts one fsync per write.
