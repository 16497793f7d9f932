# A purge omits a workspace that `commit --to-fork` made

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). The command names its source, and one without a source has an unknown origin. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Symptom:** `remaining` was empty, and the fork had the purged file (Q5, Q10). The mount's base was empty, collected or of version 1, or release 1e12859 made the fork.
- **Cause:** The log records no source for a fork that inherits nothing.
- **Fix:** The executor encodes the source and its generation in such a fork's ID (`id.NewWithOrigin`), and `readCopyGraph` decodes it.
  An earlier fork is listed if it has a purged file with the same path, content and time, and is of version 1, shares a pack, or has an empty parent in the same root.
- **Rejected:** A field in the log needs format version 4, and would record nothing during an upgrade.
- **Cost** (not measured): Such an ID has 64 random bits. Every answer of a purge hashes each workspace's ID. A plan looks up all purged paths in each unlinked workspace that shares a pack.
  An import of version 1 that has a purged file is listed, now also while it has its generation 1.
- **Not covered:** An earlier executor's fork without a parent, made at version 2 or 3, that shares no pack. Its state equals that of an import, and listing those would list the documented `export` copy forever.
  Also an earlier fork that has no purged file unchanged. The same holds for a new fork whose mount was of an intermediate fork that has been erased. No fix of that was tried.
- **Test:** `test/purge/tofork_test.go`, `TestPurgeListsACommitToForkOfAnErasedFork` and `TestPurgeListsAHolderWhoseOriginNoRecordProves`.
