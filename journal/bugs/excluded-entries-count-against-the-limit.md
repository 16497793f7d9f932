# Excluded entries make a commit `limit_exceeded`

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](excluded-file-counted-against-the-limit.md).
- **Trigger:** A commit deletes a file, and the mount has over 2,000,000 entries with its excluded ones.
- **Cause:** The search for moved files scans the excluded directories under the workspace's limit (L2, X37).
- **Why no fix:** The limit bounds that scan's memory, and omitting the search could lose a moved file. A scan in parts was not tried.
- **Test:** `TestExcludedEntriesCountAgainstTheLimit` in `test/writeback`, as an expected failure, on a build whose limit is 1,000.
