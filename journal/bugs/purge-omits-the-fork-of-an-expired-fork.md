# A purge omits the fork of an expired fork

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). An ancestor's record stays while it has a descendant, and a missing one makes the origin unknown. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Trigger:** A workspace with four bases has a small file. It is forked, that fork is forked, and the middle one is deleted and expires. A purge of the file reported an empty `remaining`, and the last fork still had it.
  A repeat also omitted a fork that had copied a listed fork after the purge.
- **Cause:** `CopiedLayers` names only the direct layer, so `listCopies` could not pass the erased fork. A repeat read only the copies in the purge's plan (Q4, Q5).
- **Fix:** An erased fork that copied and was copied leaves a copy link (`state/copylinks.go`). Every answer traverses the current records and links. A timer compresses chains of links, and removes the unreferenced ones.
- **Rejected:** If each fork inherited the `CopiedLayers` of its layers, its record would grow with the length of its chain, and existing forks would lack them.
- **Why the rest stayed open:** Versions 1 and 2 must erase the record as the releases do. A fork of version 1 has no ID of its source, and no fix was tried for it.
- **Cost** (not measured): One key for each copied layer, and a link and a timer for each such erased fork. Every answer of a purge scans all workspaces and links.
  An expired fork's copies are all listed, also those that it had made after purging the content itself.
- **Test:** `TestPurgeCoversTheForksOfExpiredForks` and `TestPurgeListsAHolderWhoseOriginNoRecordProves`.
