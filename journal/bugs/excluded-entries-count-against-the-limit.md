# Excluded entries make a commit `limit_exceeded`

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](excluded-file-counted-against-the-limit.md).
- **Trigger:** A commit deletes a file, and the mount has over 2,000,000 entries with its excluded ones.
- **Cause:** The search for moved files scans the excluded directories under the workspace's limit (L2, X37).
- **Fix:** Excluded directories are streamed, and only to resolve a recorded rename ([the rename record](../rename-record.md)).
- **Test:** `TestExcludedEntriesDoNotCountAgainstTheLimit` in `test/writeback`.
