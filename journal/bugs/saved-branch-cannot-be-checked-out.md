# `git switch` to a saved branch needs `--force`

- **Status:** open. The manual names the way out.
- **Found by:** an independent tester (a model).
- **Symptom:** One job left an untracked file, and the next took it into its branch with `git add -A`. Git refuses to switch there, because it would overwrite the untracked file. Nothing is lost.
- **Cause:** The workspace's checkout keeps its untracked files.
- **Fix:** The manual's example ends with `git add -A`, so it leaves no such file, and names `git switch --force`. Saving the file's removal would take it from the workspace, and would make any two such jobs conflict on its deletion. Saving the branch's version would let `git switch --force` to an old branch revert it, and Git would still refuse.
- **Cost:** None.
- **Test:** `TestBranchThatTracksAnUntrackedFileOfTheWorkspaceIsRestoredWithForce` in `test/writeback`, in which the switch without `--force` is an expected failure.
