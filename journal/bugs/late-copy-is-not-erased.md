# A copy made after a purge is not erased when it expires

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). A repeat starts the purge again whenever a holder has been removed, also after its workspace is gone. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Trigger:** A purge lists a fork that copied its workspace. That fork is forked, an executor caches the new copy, and both forks are deleted and expire. `remaining` was empty, and the cache kept the secret.
  After `delete --purge` of the copy, the source's purge omitted a stopped executor that had it.
- **Cause:** Only the copies in a purge's plan got a purge record. Without one, an expiry started no erasure, and `ListContentHolders` read only the records of those copies (Q4, Q5).
- **Fix:** A purge adds its workspace to the `purged_source_ids` of each copy of a purged generation, and later copies inherit them. The expiry of such a copy starts an erasure, which the sources' purges wait for.
  A repeat of a `purge --before` of version 2 starts it again once, when version 3 is active or no holder is left. That sets those IDs, and erases the source's root, which has the expired copies, from the caches.
- **Rejected:** An erasure at the creation of each copy would drop cached forks from every executor for each `fork`.
- **Why the rest stayed open:** Version 2 must apply a purge and a fork as release 9f07e9e does. No log entry of version 3 can start the erasure of a workspace that is gone, and a fork of release 1e12859 is its own root.
  A format version 4 with such an entry was not tried.
- **Cost** (not measured): One ID for each purged source in a copy's records, and an erasure when it expires. Every answer of a purge scans the purge records.
- **Test:** `TestPurgeWaitsForTheErasureOfALateCopy` and `TestLateCopyIsErasedAfterAPurgeAtVersion2`.
