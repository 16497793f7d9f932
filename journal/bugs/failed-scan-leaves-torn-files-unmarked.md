# A `chmod` or rename confirms a torn file after a failed scan

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](torn-uncommitted-edit-is-committed.md).
- **Trigger:** After a power loss, recovery cannot scan the mount, as with a path of over 4,095 bytes. The run removes that obstacle, and renames a torn file or changes its mode. `commit` saves the file.
- **Cause:** Only that scan marks torn files. Without a mark, any newer ctime counts as a confirmation (M32).
- **Suggested fix:** Let the scan continue past the entries that it cannot capture. No fix was tried.
- **Test:** `TestChmodConfirmsATornFileAfterAFailedScan` in `test/fault`, as an expected failure.
