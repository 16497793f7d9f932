# `merge --checkpoint --path` saved only the deletion of a moved file

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A proposal had `mv inbox/task.md done/`, or a copy and a deletion. `merge --path inbox` exited 0, and the head had the file at no path. A mount's commit exits 1.
- **Cause:** The merge used the moves that the checkpoint had stored. Those were found for a commit of all paths, which needs no target that it saves anyway.
- **Fix:** A checkpoint stores every move that an inode proves, and a merge with `--path` searches for copies itself.
- **Cost:** The checkpoint of a mount without a record of renames opens each changed file, if it has deleted a source.
- **Test:** `TestPartialMergeOfOnlyTheSourceOfAMoveIsRefused` in `test/writeback`.
