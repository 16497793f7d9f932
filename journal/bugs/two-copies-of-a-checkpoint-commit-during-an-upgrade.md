# Two copies of a checkpoint committed during an upgrade from 53cc2b5

- **Status:** fixed for the executors of this release. One of 53cc2b5 keeps its own rule.
- **Found by:** a tester, which is a model.
- **Trigger:** Storage is at format version 3. A mount and one that resumed its checkpoint each rename the checkpointed file, and commit.
- **Symptom:** Both exit 0, and the head has the work twice (CP5). Release 53cc2b5 promised only a conflict on the same path.
- **Cause:** Storage checks the copies of a checkpoint only from version 4.
- **Fix:** Before version 4, the commit of a mount in a copy group has a precondition on the root at its epoch, because any later commit may be another copy's. A conflict is then `unavailable`, and does not use up the request ID.
- **Second fix:** An executor of 53cc2b5 that had renamed the checkpointed file committed without naming the group, so the other copy went through at version 4. A checkpoint now lists its groups as forgotten change sets, which that release names in every commit.
  Such a mount is [superseded after its own upgrade](only-copy-is-superseded-after-an-upgrade.md).
- **Rejected:** Refusing every such commit, which would also stop a checkpointed run that has its workspace alone. Asking version 3 about each changed path would need a loop of reads and attempts, for one upgrade order from a release that is no longer the previous one.
- **Cost:** If executors are upgraded from 53cc2b5 before storage, a checkpointed mount that another commit has overtaken waits for the upgrade of storage. `--to-fork` still works.
- **Test:** `TestOnlyOneCopyOfACheckpointCommitsAtFormatVersion3` and `TestCopyThatTheReleaseRenamedSupersedesTheOriginal` in `test/upgrade`.
