# A token with only `read` stored checkpoints

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** Each expiry of `mount --read-only --checkpoint ID --ttl 2s` made a new checkpoint, beyond the quota. Those blocked a purge.

**Cause.** The expiry took the resumed changes for the mount's unsaved work, and its checkpoint is never refused. So did a drain.

**Fix.** Neither checkpoints a read-only mount.

**Cost.** If the original checkpoint is deleted, its content ends with such a mount.

**Test.** `TestReadOnlyMountMakesNoCheckpoint`.
