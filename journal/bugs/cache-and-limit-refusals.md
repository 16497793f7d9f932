# Mounts and rebases failed with `no_space` in a cache that had room

**Found by** an independent tester (a model).

**Symptom.** A mount that was rebased after each generation filled a small cache with dead chunks. Its rebases and other mounts then failed until it ended (K5, K6).

**Cause.** A pin held every current segment, and the rewriting waited for a minute. By then the rebase that would have ended the pin had no room.

**Fix.** If a workspace's segments exceed a pin's tree by a quarter and by a sixteenth of the cache, the mostly dead ones are rewritten before the pin attaches, and it holds only those that it reads.
A tail segment takes at most a thirty-second of a small cache.

**Rejected on paper.** Punching holes into pinned segments would free more, but images rely on a segment's bytes never changing.

**Cost.** Such a mount takes O(tree), may copy up to what it frees, and may build a new image; not measured. A rebase needs room for two generations, or three if dead and live chunks share segments.

**Test.** `TestRebasedMountLeavesRoomInASmallCache`.
