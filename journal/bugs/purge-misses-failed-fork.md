# A purge missed what a failed fork had left in another cell

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** A quota refused a fork into another cell. After the source's purge, that cell's log and packs still had the content.

**Cause.** A cell erased only if it had a descendant, which it recorded when the fork was published. The fork's uploads belonged to the new name alone.

**Fix.** Every cell erases on every purge. A staged fork has its ancestry from its first batch, and its uploads have no owner, so any purge cancels them.

**Cost.** Every purge truncates the logs of all cells, and waits for all of their storage nodes. A fork into another cell sends a pack again if it takes over 20 s to name it during a purge.

**Test.** `TestPurgeErasesARefusedForkInAnotherCell` and `TestEmptyRemainingMeansThatNoCellHasTheContent`.
