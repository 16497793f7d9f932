# A purge omitted a fork in another cell after its source had lost a generation

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** Generation 2 was forked into another cell, and lost by a restore. A new generation 2 removed the secret, and `purge --before 2` listed nothing, although the fork had it.

**Cause.** The fork's record named its source by a number, which the loss gave to another commit. Within a cell the fork is lost with the generation.

**Fix.** A fork's record has the cluster epoch of its source. Unless that is current, or the fork is stored in the source's own cell, the generation counts as 1. That also covers the record of a lost intermediate fork, which the first design, a check of edges between cells only, missed.

**Cost.** After a loss, a purge lists every earlier fork in another cell, also one of a clean generation.

**Test.** `TestPurgeAfterALossListsOnlyTheEarlierForksInAnotherCell`.
