# A move or deletion that both sides made blocks the union of unrelated files

- **Status:** closed as intended: [a deletion on both sides now always conflicts](profile-lets-two-runs-consume-one-task.md), whatever else changed. Release ee6ba23 merges these files, and [can restore a deleted line](twice-edited-move-undid-deletions.md).
- **Found by:** an independent tester (a model).
- **Trigger:** Two runs both move or delete a non-empty file, as with `mv todo done`. Both also change `memory.md`. The second `commit --merge union` exits 3, and `rebase --theirs todo --merge union` resolves it. Nothing is lost.
- **Cause:** A commit records no renames, so `memory.md` may be an edit of the deleted file, whose union would restore a deleted line (X14).
- **Why no fix:** An attempt exempted a file that both sides moved unchanged to one name. It took the backup of `sed -i.bak ... draft; mv draft final` for the move, undid a redaction, and was reverted. No name or shared line separates the cases: `sed ... todo >memory.md; mv todo done` can change every line.
  A merge rule does not separate them either: `union` says that a file's lines are independent, and not where they came from. Under a private checkout, the deletion of a tracked file on a branch is skipped, and so is no trigger.
- **Test:** `TestChoiceForACommonDeletionAllowsTheUnion` and `TestMergeOfAMoveRestoresNoDeletedLine` in `test/writeback`.
