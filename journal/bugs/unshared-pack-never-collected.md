# A pack that stopped being shared was never collected

- **Found by** an independent tester (a model).
- **Symptom.** A fork deleted half of a pack that it shared, and its source was erased later. Only `gc` freed the dead half.
- **Cause.** A pass keeps a sparse pack that is shared, and releasing a pack does not queue the other workspaces that have it.
- **Fix.** A workspace that keeps such a pack stays in the collection queue. An index from packs to workspaces would have needed a migration.
- **Cost.** One full pass per retention for such a workspace, also while it is idle. Only forks that copied their source share packs.
- **Test.** `TestSparsePackIsCollectedOnceItIsNoLongerShared`.
