# An executor of 53cc2b5 said that another cell's checkpoint did not exist

**Status.** Fixed, with format version 5.

**Found by** an independent tester (a model).

**Symptom.** `checkpoint --delete ID` was `not_found`, and the checkpoint stayed.

**Cause.** That executor sends everything to cell 0, and the deletion names no workspace whose namespace could be refused.

**Fix.** A cell refuses the ID of another as `unavailable`.

**Cost.** None.

**Test.** `TestRollingUpgradeFromTheRelease`, in `checkSingleCellRelease`.
