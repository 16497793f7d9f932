# `--theirs` dropped a rotated file

- **Status:** fixed, but open for a file that was also edited: `TestChoiceDropsAFileThatWasEditedAndRotated` is its expected failure.
- **Found by:** an independent tester (a model).
- **Symptom:** After `mv log log.1; echo new > log`, `rebase --theirs log.1` dropped the old log without `--deletions`.
- **Cause:** Only a deleted path counted as a source, and not an overwritten one.
- **Fix:** [A rebase keeps content that both sides have.](choices-drop-both-names-of-a-move.md) A file that was also edited before its rotation is not covered, because any edit would then need `--deletions`.
- **Cost:** As there.
- **Test:** `TestChoicesDropNoContentThatBothSidesHave` in `test/writeback`, and `TestRandomRebasesLoseNoContentThatBothSidesHave` in `internal/executor/merge`.
