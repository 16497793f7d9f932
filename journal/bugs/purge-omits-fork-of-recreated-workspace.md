# A fork of a lost workspace was not found once the name was reused

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** A restore lost `tenant/notes`, whose fork was in another cell. After the name was created again, its `delete --purge` listed nothing.

**Cause.** A record of another cell's workspace matched by name only while that cell did not know the name.

**Fix.** After a loss it also matches unless a fork shows that the workspace existed in the current cluster epoch.

**Cost.** After a loss, the purge also lists the forks of an earlier workspace of that name that had merely expired.

**Test.** `TestEmptyRemainingMeansThatNoCellHasTheContent`.
