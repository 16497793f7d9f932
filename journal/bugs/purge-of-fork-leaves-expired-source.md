# The purge of a fork left its expired source's content in another cell

**Status.** Fixed, with format version 5.

**Found by** an independent tester (a model).

**Symptom.** A workspace was moved by a fork into another cell, and its source expired. After the fork's purge, the executor's cache and the old cell's log still had the secret.

**Cause.** The old cell had no descendant, so it erased nothing, and no purge named the source's cache.

**Fix.** The purge names its ancestors to each cell. One that has removed any of them erases everything that it no longer retains, since it may have pruned the record that leads to the cache.

**Cost.** Such a purge examines every workspace of that cell, once.

**Test.** `TestPurgeOfAForkErasesItsExpiredSourceInAnotherCell`.
