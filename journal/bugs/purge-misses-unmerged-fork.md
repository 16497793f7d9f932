# The purge of a fork missed what a failed merge had stored in its source

**Status.** Fixed, with format version 5.

**Found by** an independent tester (a model).

**Symptom.** After a dry-run or refused `merge --fork`, `delete --purge` of the fork ended with an empty `remaining`. The source's packs, and a new backup, still had its secret.

**Cause.** A merge uploads the fork's chunks as the source's. A purge erases only in the sources that are marked as having uploads, and a fork's never was.

**Fix.** The log entry that opens the merge's mount sets that mark, before anything is sent. The activation of format version 5 sets it for every earlier fork.
At first that skipped the forks that were already purged, so the repeat of such a purge after the upgrade erased nothing, as another tester (a model) showed. The migration now visits every ancestry record.
That of a fork of an empty workspace names no source, so if release 6d97976 purged it, `purge SOURCE --before 1` erases its uploads.

**Cost.** The purge of such a fork also rewrites the source's packs that have dead content, and [waits if the source has a lost pack](lost-source-pack-blocks-a-fork-purge.md).

**Test.** `TestEmptyRemainingMeansThatNoCellHasTheContent` and `TestRepeatAtVersion5ErasesTheFailedMergeOfAPurgedFork`.
