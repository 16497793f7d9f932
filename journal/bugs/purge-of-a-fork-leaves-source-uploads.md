# The purge of a `commit --to-fork` leaves what the mount had uploaded to its source

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). The purge erases the dead uploads of each recorded source, and lists `unknown_origin` until an unrecorded one is declared. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Trigger:** A large commit conflicts, or a large file is uploaded early. Then come `commit --to-fork F` and `delete F --purge`. `remaining` was empty, and storage had content that no generation of the source had (Q4, Q5).
- **Cause:** The aborted stage or pending upload belongs to the source, and the purge covered only the fork.
- **Fix:** The ID of each such fork has 40 bits of the hash of the source's ID. `PlanPurge` lists the source as it does a workspace that shares a pack.
  That erases its dead chunks and pending uploads, and drops no generation. Log application is unchanged.
- **Cost:** The plan scans the workspaces' IDs. The source's packs that have a dead chunk are rewritten, and its pending uploads are sent again. The fork's ID has 88 random bits in place of 128.
- **Left open:** An earlier release's fork has a random ID. Storage records no source for it if its base was empty, and otherwise the same bases as for any fork. `purge SOURCE --before 1` erases the uploads.
  From the code: if the source's record is already erased, its pending uploads wait for the ordinary sweep.
- **Test:** `TestPurgeOfAForkErasesTheAbortedStageOfItsSource` and `TestPurgeOfAForkOfUnknownOriginWaitsForItsSource`.
