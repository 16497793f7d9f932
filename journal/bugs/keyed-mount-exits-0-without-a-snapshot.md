# A repeated keyed `mount` exited 0 on an empty directory

**Found by** an independent tester (a model).

**Symptom.** After a reboot without the cache and without storage, `mount --request-id K` returned the first result while nothing was mounted.

**Cause.** The repeat returned the mount's status, and ignored that it was not recovered.

**Fix.** It recovers the mount first, and returns that error.

**Cost.** None.

**Test.** `TestKeyedMountWaitsForItsRecovery`.
