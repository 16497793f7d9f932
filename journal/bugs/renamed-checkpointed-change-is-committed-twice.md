# A checkpointed new file is committed twice after some renames

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** Two mounts of one checkpoint commit its new file under different names. Or both change the start of that file, other than by appending, and then rename it.
- **Cause:** Storage reports a committed change set only at the paths that its commit wrote, and the executor recognizes a renamed file only by its first chunk (CP5).
- **Why no fix:** The fix covers two renames to one name. Different names need a record of the source path in storage, and so a new format version, which was not tried.
- **Test:** `TestCheckpointedFileIsCommittedTwiceAfterAnUnmatchedRename` in `test/writeback`, as expected failures.

## Fixed: two renames to one name

- **Symptom:** After `cp log new; echo payment >>new` and a checkpoint, the original and a resumed mount each ran `mv new log` and `commit --merge union`. The log had the line twice.
- **Cause:** A change set was keyed by path. After the rename, the source was no change and the target had no set.
- **Fix:** A checkpoint records the size and hash of each new file's first chunk. If the file is gone, the next commit, rebase or checkpoint passes its set to each changed file that has none and begins with those bytes.
- **Rejected design:** Passing the set to every change, with which a deleted temporary file makes independent appends conflict.
- **Cost:** 36 bytes of state for each checkpointed new file, and one search that hashes at most 1 GiB. Beyond that bound, only an equal first chunk matches.
- **Limits:** A file is not followed if it was empty or excluded at the checkpoint, or if an earlier release made the checkpoint.
  At a path that the mount has merged since its last rebase, only commits after the mount's last one count.
- **Test:** `TestRenamedCheckpointedFileIsCommittedOnce` in `test/writeback`.
