# A full disk

Pebble cannot continue after a failed write of its log or manifest. A storage node therefore exited when something else filled its disk, and no node
could start on a full disk. For an executor that was a deadlock: a run fills the disk, the executor restarts, and only the executor can discard that run's mount.
The fault suite excused these exits and restarted the node. It did not do so during a membership change, which made 2 of 100 resizing runs time out.

| option | verdict |
| --- | --- |
| Check for space before new work | Kept, but not enough: another writer fills the disk between the check and the write. |
| Pebble's `vfs.OnDiskFull` | It repeats a write once. A writer that takes the space again ends the process. |
| Exit, and let the supervisor restart the node | It costs an election each time, the node's shards are unreadable meanwhile, and the start needs space too. |
| Repeat a failed fsync | Unsafe, because the kernel may have dropped the dirty pages. It still stops the node. ext4 reported every full disk of the suite at the write. |
| A reserve file, and then a write that waits | Chosen: `pebblefs.SpaceGuard`. |

A write that waits is a slow disk, which Raft already tolerates. The node also refuses reads and proposals meanwhile, so that callers go elsewhere at once.
The writes outside Pebble are covered by repeating the whole start when it fails with `ENOSPC`.

## What the first version got wrong

- **A leader that survives is worse than one that exits.** It refuses new data below 3% free space, so one full disk would have stopped all commits.
  It now hands over to a member that accepts shards, if a majority does. Without that condition the leadership would circle among full nodes.
- **The released reserve counted as free space.** On a 2 GB disk, 64 MiB is more than 3%, so commits went on and would have used it up. The reserve is now at most 2% of the disk.
- **`--backend auto` read `ENOSPC` from its probe as a kernel without overlayfs,** and would have used the copy backend until the next start. Found by reading.

`test/fault/space_test.go` fills real file systems: the leader's, then all, then restarts all nodes on them. The fault suite now fails on any unasked exit.

## All disks full of half-live packs

Compaction writes before it frees, so it found no room, and a join was refused because the old nodes were not writable.

| option | verdict |
| --- | --- |
| Punch holes in the dead parts of a pack | A coded pack's parity covers the dead bytes too. |
| Let compaction's ordinary upload use the headroom | It writes `f + 1` replicas. With seven nodes, replicas of half a pack take 2.0 times its size, and its shards took 1.75. |
| Write coded shards into the headroom, one pack at a time, with a sweep in between | Chosen. No node's share of a coded pack grows. |

A join alone gives one writable node, and an upload needs `f + 1`. So a full holder also takes part in a re-encoding that makes its shard smaller.

Not solved: if a majority uses up its reserve too, mounts and collection wait until an operator frees space.
