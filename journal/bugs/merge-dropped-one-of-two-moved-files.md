# A merge dropped one of two files that were moved to one name

- **Found by** an independent tester (a model).
- **Symptom.** One run does `mv drafts/a.md final.md; rm -r drafts`, and another the same with `b.md`. The second `commit --merge text` or `rebase --merge text` exited 0, and one draft was gone (P1, P3).
- **Cause.** `findAncestor` took the source of one side's move for the ancestor of both, so the other side's file counted as its edit.
- **Fix.** A file counts as the edit of a moved source only if it has that inode, or if no other file that its side deleted can be its source. Otherwise the path conflicts.
- **Failed attempt.** Counting only the files that both sides deleted missed a side that keeps the other draft, as a second tester showed.
- **Cost.** The same move with an edit now conflicts if the editing side also deleted an unrelated file, unless this run edited the file in place. Such a merge compares the trees once more (not measured).
- **Limit.** Deleting the only source and writing a new file at the target still equals a move and a rewrite.
- **Tests.** `TestMovesOfDifferentFilesToOneNameConflict`, `TestMoveConflictsIfOnlyOneSideDeletedTheOtherSource`, `TestSameMoveOfADirectoryMergesWithSeveralEdits`.
