# The repeat of a fork's merge was `not_found` once the fork was gone

- **Status:** closed. Found by a tester (a model), before any release had `merge`.

**Symptom.** `merge WS --fork F --request-id KEY` was applied. After `F` was deleted, as its TTL does, the same command exited 1, which says that nothing was committed.
A caller that had got exit 76 would do the work again.

**Cause.** The key was looked up without a commit only if a checkpoint could not be pinned.

**Fix.** Every merge that fails with `not_found` or `base_expired` looks up its key. That also covers a proposal which the first request deletes while its repeat reads it.

**Test.** `TestForkMerges/RepeatWithoutTheFork`.
