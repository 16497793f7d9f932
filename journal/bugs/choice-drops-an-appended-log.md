# `--theirs` dropped a log that was appended to a large file, or compressed

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Trigger:** A run does `cat log >> archive; : > log`, where `archive` has over 256 KiB, or `gzip -c log > archive; : > log`. Another commit changes `archive`, and the mount is rebased with `--theirs archive`.
- **Symptom:** The rebase and the next commit exit 0, and no file of the head has the lines of `log`. Earlier generations have its saved lines for the retention. With a small, uncompressed `archive`, the rebase asks for `--deletions`.
- **Cause:** These are gaps of [the fix for rotated files](choice-drops-a-rotated-file.md). `indexDroppedLines` reads only the first chunk of a dropped file, and does not decode it.
- **Fix:** The search indexes the chunks of a dropped file that neither its saved version nor the result has, up to 16. Dropped content that it cannot compare counts as having every line:
  what is no text, and what exceeds a bound. An overwritten file that lost most of its lines then needs `--deletions`. So does an emptied file beside any dropped one, as a deleted file does.
- **Second fix:** Another tester lost a log that the other side had appended to, so that it was merged, and one that was split into several dropped files. Any file whose overwrite the result has now counts, and the dropped lines are summed over all files.
- **Rejected:** Decoding the dropped file. It would cover a list of formats, and the next one would be a loss again.
- **Not covered:** A log that was re-encoded as other text, and has new lines since. It cannot be told from two edits.
- **Cost:** A choice that drops a binary file, such as a database, needs `--deletions keep` if that side also rewrote most of another file. The rebase then reads the first chunk of both versions of each file that this side overwrote.
- **Test:** `TestRotationIsFoundInAnyDroppedFile` in `internal/executor/merge`, and `TestChoicesDropNoContentThatBothSidesHave` and `TestChoiceDropsNoArchivedLinesOfALog` in `test/writeback`.
