# A purge omitted a fork of version 1 whose message names another workspace

- **Found by:** an independent tester (a model).
- **Symptom:** `remaining` lacked the fork of a fork that release 1e12859 had made, and every such fork after `undelete --as` of the source (Q5).
- **Cause:** The message of generation 1 was compared only with the purged workspace's current name.
- **Fix:** `addVersion1Forks` resolves each message among all workspaces of version 1. A fork whose message matches none is listed if it has a purged file with the same path, content and time.
- **Cost** (not measured): One generation lookup for each fork of version 1, and the comparison of files for each unresolved one.
- **Not covered:** After a rename, that comparison has [its usual limits](purge-omitted-holders.md).
- **Test:** `TestPurgeListsAForkOfVersion1ThatDoesNotNameTheWorkspace` in `internal/storage/state`.
