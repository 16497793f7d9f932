# `delete --purge` took an older, expired workspace of that name

- **Found by:** an independent tester (a model). The fix of [expired-workspace-cannot-be-purged](expired-workspace-cannot-be-purged.md) caused it, and no release has it.
- **Symptom:** Three workspaces of one name were deleted, the last was recovered under another name, and the first expired. `delete --purge` reported an empty `remaining`, and the second could still be undeleted.
- **Cause:** The undelete removed the name's entry, and the first tombstone filled it. A purge scanned for the last deleted workspace only if the name had no entry.
- **Fix:** A tombstone has its deletion time. A purge also scans if the entry is a tombstone's, and the expiry or purge of a workspace that was deleted later replaces that entry.
- **Rejected:** A scan of all tombstones. It would take an older workspace where the last one has no tombstone, and must give `not_found`.
- **Cost:** Two numbers in each tombstone, and one scan of the workspace records to plan the purge of an expired workspace.
- **Test:** `TestPurgeTakesTheLastDeletedWorkspaceAfterAnOlderOneExpired` in `internal/storage/state`.
