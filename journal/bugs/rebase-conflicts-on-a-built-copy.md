# A rebase conflicted on a built copy

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** A build copied a source to `dist`, the run edited the source, and a plain rebase exited 3.
- **Cause:** [The rule that a rebase keeps common content](choices-drop-both-names-of-a-move.md) counted an overwritten source with an optional copy.
- **Fix:** Such a copy is dropped with the other outputs.
- **Test:** `TestRebaseDropsABuiltCopyOfAnEditedSource` in `test/writeback`.
