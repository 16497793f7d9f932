# `--theirs` drops a log that was appended to a large file, or compressed

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** A run does `cat log >> archive; : > log`, where `archive` has over 256 KiB, or `gzip -c log > archive; : > log`. Another commit changes `archive`, and the mount is rebased with `--theirs archive`.
- **Symptom:** The rebase and the next commit exit 0, and no file of the head has the lines of `log`. Earlier generations have its saved lines for the retention. With a small, uncompressed `archive`, the rebase asks for `--deletions`.
- **Cause:** These are gaps of [the fix for rotated files](choice-drops-a-rotated-file.md). `indexDroppedLines` reads only the first chunk of a dropped file, and does not decode it.
- **Proposed fix:** Index the chunks of the dropped file that its saved version lacks, and decode a compressed file as [the search in archives](converted-file-is-lost.md) does.
- **Test:** `TestChoiceDropsAnAppendedOrCompressedLog` in `internal/executor/merge`, an expected failure for both.
