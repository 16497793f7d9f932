# A TTL's expiry relied on a deleted checkpoint

**Found by** an independent tester (a model).

**Symptom.** A renewal revived a mount during its expiry, and the owner deleted the checkpoint. The next expiry dropped the changes without another.

**Cause.** The executor remembered the checkpoint's content, and never asked whether it still existed.

**Fix.** Each later attempt looks the checkpoint up first.

**Cost.** One read of the workspace's checkpoints for each such attempt.

**Test.** `TestExpiryDoesNotRelyOnADeletedCheckpoint`.
