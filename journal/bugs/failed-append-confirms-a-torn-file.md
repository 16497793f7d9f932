# An append that gets `ENOSPC` confirms a torn file

- **Status:** closed. No file is judged or confirmed by its metadata any more: [the whole mount is fenced](../shutdown-digest.md) until `--accept-torn-files`.
- **Found by:** an independent tester (a model).
- **Trigger:** After a power loss, `commit` refuses a file as `base_damaged`. On ext4, which each size-limited overlay uses, an append to that file reaches the size limit or a full disk. The next `commit` saves the file.
- **Cause:** The failed write removes the [sentinel extent](torn-uncommitted-edit-is-committed.md) beyond the end of the file, as a truncation does (M32).
- **Why no fix:** A rewrite with the same first bytes leaves the same content and times, and must stay committable. The physical address of the first block was tried as a second sign: ext4 gave a rewritten file of 1 MiB its former address in 4 of 4 trials.
- **Test:** `TestFailedAppendDoesNotLiftTheFence` in `test/fault`.
