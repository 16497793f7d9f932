# New mounts showed, and committed, wrong bytes from a changed cache segment

**Found by** independent testers (models).

| trigger | cause | fix |
| --- | --- | --- |
| A segment is replaced or deleted during a mount. The mount showed zeros, or exited 1. | The cache checked its descriptor, and the backend opened the path. | `Segment.OpenFile` reopens the descriptor. The device server already received the descriptor, and the copy backend hashes what it copies. |
| A segment is overwritten, read, and restored. | It passed its check, and the shared EROFS layer kept the wrong pages. | A segment that another program has changed is copied for new mounts. A new modification time also counts as damage for the running ones. |
| The segment's writeback fails, and its pages are evicted. | No metadata changes, and nothing asked the kernel. | Each check asks with `sync_file_range`, for segments and images. A segment is synced before it is closed. |

**Cost.** Not measured. One more system call for each segment and layer of a mount. A `chmod` or a hard link of a cache file costs a copy of it, and a `touch` keeps its running overlay mounts
from committing new content. A stopping executor waits for its unwritten segments.

**Not covered.** A running mount is not reported if the repair also restores the modification time, or if only its image lost a write.

**Tests.** `TestViewOpensTheSegmentThatItChecked`, `TestRepairedSegmentIsNotShared`, `TestFailedWritebackOfTheCacheReachesNoNewMount`.
