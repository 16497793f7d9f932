# A `chmod` or rename confirms a torn file that recovery could not mark

- **Status:** closed. No file is judged or confirmed by its metadata any more: [the whole mount is fenced](../shutdown-digest.md) until `--accept-torn-files`.
- **Found by:** a developer (a model), as a limit of [an earlier fix](torn-uncommitted-edit-is-committed.md).
- **Trigger:** After a power loss, the file's own path has over 4,095 bytes or is unreadable, the mount exceeds a workspace's limits, or the disk is full. The run removes that obstacle, and renames the file or changes its mode. `commit` saves it.
- **Cause:** Only recovery's scan marks torn files. Without a mark, any newer ctime counts as a confirmation (M32).
- **Why no fix:** The scan now skips an entry that it cannot capture, and marks the other files. Marking the rest needs a scan without paths or a manifest, which was not tried.
- **Test:** The case `long-path` of `TestNoChangeAfterAPowerLossLiftsTheFence` in `test/fault`.
- **Fixed part:** One entry that the scan could not capture left every torn file of the mount unmarked. `TestPathAboveTheLengthLimitLeavesTornFilesMarked` in `test/fault` shows that. No cost is known.
  An unfinished scan is repeated at each restart, and marked the intact files that a run wrote in a copy meanwhile. Now only the first scan that marks files suspects those that change during it (`TestRepeatedScanMarksNoFileThatIsWrittenDuringIt`).
