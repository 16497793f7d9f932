# The workspace moved to a job's branch, and nothing said so

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A job without a proof, as under Git LFS, printed only its generation. Every later job started on its branch.
- **Cause:** The reason for saving the checkout was dropped.
- **Fix:** The result's `warnings` has both branches and the reason. One case now exits 3 in place of moving: a deletion with an unknown target beside skipped outputs. Refusing the others would leave such repositories no way to save a branch.
- **Cost:** One field of the response.
- **Test:** `TestUntracedDeletionDoesNotMoveTheWorkspaceToTheJobsBranch` and `TestCheckoutThatMustFollowTheJobIsSavedWithAWarning` in `test/writeback`.
