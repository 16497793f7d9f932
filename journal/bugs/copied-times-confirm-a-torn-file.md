# An append and `touch -r` confirm a torn file

- **Status:** closed. No file is judged or confirmed by its metadata any more: [the whole mount is fenced](../shutdown-digest.md) until `--accept-torn-files`.
- **Found by:** a developer (a model), as a limit of [an earlier fix](confirmation-after-a-write-is-lost.md).
- **Trigger:** After a power loss, `commit` refuses a file as `base_damaged`. The run appends to it, and copies the times of a file that was written after the power loss and read later. The next `commit` saves it.
- **Cause:** A file that has grown is confirmed if its mtime is after the power loss, and its atime after that (M32).
- **Why no fix:** An append, `touch -a` and `chmod` leave the same metadata, and must confirm the file.
- **Test:** The case `appended` of `TestNoChangeAfterAPowerLossLiftsTheFence` in `test/fault`.
