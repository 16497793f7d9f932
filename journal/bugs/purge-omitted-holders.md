# Wrong answers of a purge

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). No file is compared: a fork of version 1 has an unknown origin. The fixes and limits below are those of version 3.
- **Test:** `TestPurgeListsAHolderWhoseOriginNoRecordProves`.
- **Found by** an independent tester (a model).
- **Cost** (not measured). One scan of all workspaces for a name that has no entry among the deleted ones. A fork of version 1 can be listed although it copied a later generation.
  A purge of a workspace of version 1 looks up at most 1,024 paths in each other one that has lost its generation 1, and also lists an import of the same files.
- **Not covered.** A fork of version 1 that has lost its generation 1, shares no pack with its source, and has none of those 1,024 files unchanged. If the source's purged
  generations were collected before the purge, no fix is possible: the state then has neither a link nor a hash to compare, and equals that of two unrelated imports.
  With unchanged files, a second purge omits it if the first ran at format version 2 and that purge's record has expired. No fix of that was tried.
- **Rejected.** Comparing chunk hashes alone would list every old workspace that has the same license file, and read all their rows.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `remaining` stayed empty after the retention of a fork's deleted source had ended | The hidden bases were listed once, when the purge started. | Each call reads their status. | `TestPurgeListsAForkWhoseBaseWasHiddenLater` |
| It lacked the fork of a fork without commits | A layer without rows was dropped, and with it the link. | It is recorded as copied. | `TestPurgeListsTheForkOfAnUnchangedFork` |
| It lacked a fork of version 1 whose generation 1 was collected | Only that generation's message named the source. | Such a workspace is listed if it referenced a shared pack later. | `TestPurgeListsAForkOfVersion1WithoutItsFirstGeneration` |
| It lacked such a fork that shares no pack | It had copied inline chunks. | It is listed if it has a purged file with the same path, content and modification time. | `TestPurgeListsAForkOfVersion1ThatSharesNoPack` |
| `delete --purge` was `not_found` for a deleted workspace | The name led only to the last one, which was recovered. | The plan searches for the one before. | `TestPurgeFindsAnOlderDeletedWorkspace` |
| A repeated `restore` was `invalid_argument` | It compared the message of its generation, which was purged. | It does so only for a result without a description. | `TestRepeatOfAPurgedRestoreIsReplayed` |
| `remaining` was empty while a fork made during the purge kept the secret's pack | A fork copies all that a layer stores, and the copies were listed once. | Such a fork is erased too. A purge is `busy` if a fork started to copy after its plan. | `TestPurgeErasesAForkThatCopiesTheWorkspaceMeanwhile`, `TestForkIsErasedIfItCopiesAPurgedBase` |
| The same for a `commit --to-fork` that references stored packs | The same | The same, but only from the purge's log entry on. | `TestPurgeErasesAWorkspaceThatSharesItsPackMeanwhile` |
| `delete --purge` of a fork omitted a sibling that had deleted the secret and kept their hidden base | Only the fork's own descendants were searched. | Each fork that hides a file of that base is listed. | `TestPurgeListsASiblingThatHidesTheirBase` |
