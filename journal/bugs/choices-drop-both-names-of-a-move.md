# Two choices dropped both names of a moved file

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `rebase --ours report --theirs current` kept a name at which the other side had another file.
- **Cause:** [The earlier fix](choices-dropped-both-names-of-a-move.md) checked only that the kept name exists.
- **Fix:** A rebase conflicts if both sides have a saved file's content and the result does not. That replaces the earlier check.
- **Cost:** Three passes over the differences.
- **Test:** `TestChoicesDropNoContentThatBothSidesHave` in `test/writeback`, and `TestRandomRebasesLoseNoContentThatBothSidesHave` in `internal/executor/merge`.
