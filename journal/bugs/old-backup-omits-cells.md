# `backup create` of release 53cc2b5 saved one cell of several, and that verified

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** On a backup host that was not upgraded, `backup create` exited 0 with cell 0 alone. `backup verify` of the newer release accepted the location.

**Cause.** Storage refused the calls that span cells to a build without cells, but not those of the backup service. `verify` trusted the record's count of cells, which that release does not write.

**Fix.** Every node of a deployment with several cells refuses the backup service to such a build. `verify` compares the record with the count in the state's pages, which also finds the backups that exist.

**Cost.** None.

**Test.** `TestRollingUpgradeFromTheRelease`, in `checkSingleCellRelease`.
