# `remaining` never became empty after the source's cell had lost a purge

**Status.** Fixed.

**Found by** the model of purges in three cells, in about 1 of 100 seeds.

**Symptom.** A cell lost a `delete --purge`. A later `purge --before N` of that workspace listed the storage nodes of another cell for ever.

**Cause.** The other cell still had the record of the wider purge. It planned with `N` and found nothing to start, but listed the holders with the recorded bound, under which the erasure was incomplete.

**Fix.** It plans with the larger of the two, as the workspace's own cell does.

**Cost.** Until that record is pruned, it also lists the forks that the lost purge covered.

**Test.** `TestPurgeAfterALossListsOnlyTheEarlierForksInAnotherCell`.
