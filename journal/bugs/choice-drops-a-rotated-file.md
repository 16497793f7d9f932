# `--theirs` dropped a rotated file

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After `mv log log.1; echo new > log`, `rebase --theirs log.1` dropped the old log without `--deletions`.
- **Cause:** Only a deleted path counted as a source, and not an overwritten one.
- **Fix:** [A rebase keeps content that both sides have.](choices-drop-both-names-of-a-move.md)
- **Second fix:** A file that was edited before its rotation has other content, and was still dropped. An overwritten file now conflicts if over half of the bytes in its first chunk are in lines that only a dropped file of that side has.
  Inodes were rejected: upstream's are unknown, and every editor replaces them. So was counting each rewritten file as deleted, because any such edit would then need `--deletions`.
- **Not covered:** A file that lost most of those lines before its rotation. That is an edit which deletes them. [An appended or compressed log](choice-drops-an-appended-log.md) was a later bug.
- **Cost:** As there. A choice that drops a file beside overwritten ones also reads up to 256 KiB of each version of it, and of each overwritten file that is less than twice as large as the dropped lines.
  `--theirs` for 10,000 conflicts took 555 to 661 ms (six runs) instead of 346 to 371 (three). One dropped file beside 10,000 edits of upstream took 197 to 247 ms instead of 104 to 217.
- **Test:** `TestChoicesDropNoContentThatBothSidesHave` and `TestChoiceBesideEditsNeedsNoDeletions` in `test/writeback`, and `TestRandomRebasesLoseNoContentThatBothSidesHave` in `internal/executor/merge`.
