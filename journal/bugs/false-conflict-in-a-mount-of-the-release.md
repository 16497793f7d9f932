# After the upgrade, an open mount conflicted in a directory that it had committed

**Found by** an independent tester (a model). A mount of the last release committed `mkdir e`. After the upgrade its next file in `e` conflicted with another run's, also in a rebase.

**Cause.** That release saved no directory IDs. A missing ID stood for the base's directory, so `e` counted as deleted and created again.

**Fix.** A directory that such a mount committed without an ID never counts as replaced, as in that release. The first attempt missed a directory that was deleted and created again, whose commit has only its children.
**Cost.** Until its rebase, that mount merges a real replacement of the directory path by path.

**Test.** `TestDirectoryThatTheReleaseSavedIsNotReplaced` in `test/upgrade`.
