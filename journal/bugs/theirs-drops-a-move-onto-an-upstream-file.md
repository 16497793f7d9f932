# `rebase --theirs` drops both names of a file that was moved onto an upstream file

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A mount runs `mv draft final`, and another commit creates `final`. `rebase --theirs .` takes upstream's `final` and keeps the deletion of `draft`, which the next commit saves.
- **Cause:** Only the target conflicts, and the check for dropped move targets covers only committed checkpointed changes (P1). This is from reading the code.
- **Why no fix:** No fix was tried.
- **Test:** `TestTheirsDropsBothNamesOfAMoveOntoAnUpstreamFile` in `test/writeback`, as an expected failure.
