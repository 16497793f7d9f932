# A checkpointed new file is committed twice after some renames

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** Two mounts of one checkpoint commit its new file under different names. Or both change the start of that file, other than by appending, and then rename it. Or one commits while the file is outside it, and then moves it back under another name. Or both rename it to one path, and it was excluded at the checkpoint, or the second mount has merged that path since the first one's commit.
- **Cause:** Storage reports a committed change set only at the paths that its commit wrote, and the executor recognizes a renamed file only by its first chunk (CP5). An excluded file has no change set, and at a merged path only commits after the mount's last one count.
- **Why it stayed open:** The fix covers two renames to one name, and a merge or rebase after a commit of a former name. Other different names need a record of the source path in storage, and so a new format version, which was not tried.

## Fixed: two renames to one name

- **Symptom:** After `cp log new; echo payment >>new` and a checkpoint, the original and a resumed mount each ran `mv new log` and `commit --merge union`. The log had the line twice.
- **Cause:** A change set was keyed by path. After the rename, the source was no change and the target had no set.
- **Fix:** A checkpoint records the size and hash of each new file's first chunk. If the file is gone, the next commit, rebase or checkpoint passes its set to each changed file that has none and begins with those bytes.
  It skips a file whose saved version already begins with the whole checkpointed file. A merge or rebase also asks storage about the file's former paths. Only a commit forgets an unmatched file.
- **Failed attempt:** The first fix lacked those three rules, as another independent tester (a model) showed. A deleted `log.bak` made independent appends to `log` conflict.
  The line still doubled if the original had committed `new` first, or if `new` was outside the mount during a live rebase.
- **Rejected design:** Passing the set to every change, with which a deleted temporary file makes independent appends conflict.
- **Cost:** About 80 bytes of state for each checkpointed new file, and until the next commit one search for each call, which hashes at most 1 GiB of changed files. Beyond that bound, only an equal first chunk matches.
  A match can read one saved chunk, and adds one request to a merge. A file that newly begins with a deleted one [counts as its rename](deleted-header-makes-a-new-file-conflict.md), as does one whose saved version is unreadable.
- **Limits:** A file is not followed if it was empty or excluded at the checkpoint, or if an earlier release made the checkpoint.
  Of several files with equal content, only the first counts as a former path.
  At a path that the mount has merged since its last rebase, only commits after the mount's last one count.
- **Test:** `TestRenamedCheckpointedFileIsCommittedOnce` in `test/writeback`.

## Closed

[Only one copy of a checkpoint commits](../copy-groups.md), whatever it does with its files. The matching by content is deleted. `TestRenamedCheckpointedFileIsCommittedOnce` in `test/writeback`.
