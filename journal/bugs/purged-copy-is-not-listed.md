# A purge omitted a copy that had had a purge of its own

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). Both workspaces have an unknown origin until an operator says which is the fork. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Trigger:** A workspace with four bases has a secret, and is forked. The fork commits an unrelated file, and purges its generation 1. A purge of the secret in the source reported an empty `remaining`, and `cat` still read it from the fork.
- **Cause:** `listHoldingForks` and `listHoldingCopies` assumed that any purge of a copy removes the copied content (Q5).
- **Fix:** A copy of a purged generation and all of its forks are listed while they exist, like a fork that inherits one.
- **Failed attempt:** Without an exception, `delete --purge` of a listed fork of version 1 listed its purged source forever, because equal files do not show which is the fork.
  So it omits a workspace of version 1 whose recorded purge has listed the deleted one, also if that purge had their roles reversed.
- **Cost:** A copy that has deleted and purged the content itself stays listed, because nothing records which chunks the source's purge dropped.
- **Test:** `TestPurgeListsACopyThatHadItsOwnPurge` and `TestPurgeListsAHolderWhoseOriginNoRecordProves`.
