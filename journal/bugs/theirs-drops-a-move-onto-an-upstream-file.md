# `rebase --theirs` drops both names of a file that was moved onto an upstream file

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** A mount runs `mv draft final`, and another commit creates `final`. `rebase --theirs .` takes upstream's `final` and keeps the deletion of `draft`, which the next commit saves.
- **Cause:** Only the target conflicts, and the check for dropped move targets covers only committed checkpointed changes (P1). This is from reading the code.
- **Fix:** A choice that drops content of one side makes that side's deletions conflict, until `--deletions` keeps or restores them ([merges infer no moves](../merge-moves.md)).
- **Test:** `TestChoiceThatDropsAMoveTargetNeedsADecision` in `test/writeback`.
