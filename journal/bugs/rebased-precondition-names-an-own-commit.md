# Preconditions from before a rebase conflict with the mount's own commit

- **Status:** open, partly fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** A mount commits, and its next commit has preconditions and exits 76. The mount is rebased while the head is its own commit. The repeat exits 3, and names the root and that generation.
- **Cause:** Any rebase refuses an open request that has preconditions. If they hold, the conflict names the root's newest change (X10).
- **Why no fix:** The fix covers the required paths. Accepting the request needs proof that the rebase brought in no other commit, which was not tried.
- **Test:** `TestConflictOfRebasedPreconditionsIgnoresOwnCommits` in `test/writeback`, whose last case is an expected failure.
- **Fixed part:** [The conflict](rebased-preconditions-named-no-path.md) listed required paths that only the mount itself had changed, because a new mount judged them.
  After a live rebase, the mount itself now does. Another rebase records the mount's last commit under each precondition, which becomes its base.
- **Cost:** That base hides another mount's earlier change under the same directory or glob, so the conflict then names the root. The logs of a required database get no such base.
