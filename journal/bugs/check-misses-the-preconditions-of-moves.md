# `check` missed the preconditions of moves

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `check` exited 0 and the commit 3, after a move onto an equal output that another commit had changed, or with a gap in the record of renames.
- **Cause:** [The first fix of `check`](check-passes-a-directory-conflict.md) left out the preconditions that moves add to a commit.
- **Fix:** It gets them from the same functions.
- **Cost:** None.
- **Test:** `TestCheckHasThePreconditionsOfMoves`.
