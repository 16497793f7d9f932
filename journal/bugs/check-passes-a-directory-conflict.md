# `check` disagreed with the next commit

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** It exited 0 beside a conflict of directories, an undone change or a move's changed target. It exited 3 whenever two runs had made Git commits.
- **Cause:** It compared each path by itself.
- **Fix:** It applies the rules of directories, reads the history of the changed paths, and uses the commit's own functions for replacements, moves and Git directories.
  A dry run in storage would be exact, but must upload the changes.
- **Cost:** It reads the head's entries of the changed files, if another commit exists.
- **Not covered:** A named path that was changed and changed back passes `check`, and refuses `--require-unchanged`.
- **Test:** `TestCheckPredictsTheNextCommit`, `TestCheckMergesGitDirectoriesAsACommitDoes` and `TestCheckHasThePreconditionsOfMoves`.
