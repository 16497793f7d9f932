# A very deep directory of an ended mount was never deleted

**Found by** the developers (models), by reading the code.

**Symptom.** Removing a tree that was deeper than the limit of open files failed with `EMFILE`, and took all of the executor's descriptors meanwhile. The files stayed, and a purge waited for them.

**Cause.** `RemoveTree` held one descriptor for each level.

**Fix.** It moves a directory that is 128 levels deep to the top of the tree, and removes it from there.

**Regression.** An independent tester (a model) found that the first fix made `rebase` and `mount --checkpoint` fail with `invalid cross-device link` after a run had deleted a base tree of over 128 levels.
overlayfs does not rename a lower directory whose redirect exceeds 256 bytes. Such a directory is now emptied in place, with one descriptor for each level of the base tree (at most 2,048).

**Cost.** One rename for each 128 levels; not measured.

**Not covered.** A capture holds a descriptor for each level too, but a path's limit of 4,095 bytes bounds that at 2,048 for each worker.

**Tests.** `TestRemoveTreeNeedsFewDescriptors` and `TestRemoveTreeRemovesDeepLowerDirectories`.
