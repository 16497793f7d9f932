# `merge --checkpoint --path` saved only the deletion of a moved file

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A proposal had `mv inbox/task.md done/`, or a copy and a deletion. `merge --path inbox` exited 0, and the head had the file at no path. A mount's commit exits 1.
  Without path rules, so did `commit --path inbox` after a rebase or resume, if the run had also edited the file.
- **Cause:** The merge used the moves that the checkpoint had stored, as the next mount uses those of a rebase. Those were found for a commit of all paths, which needs no target that it saves anyway.
- **Fix:** A checkpoint or rebase stores every move that an inode proves, and a merge with `--path` searches for copies itself.
- **Cost:** The checkpoint or rebase of a mount without a record of renames opens each changed file, if it has deleted a source.
- **Test:** `TestPartialMergeOfOnlyTheSourceOfAMoveIsRefused` and `TestCommitOfOnlyTheSourceOfAnEditedMoveIsRefusedInTheNextMount` in `test/writeback`.
