# The deletion of a file that a replayed step created was not saved

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A rerun from the first run's generation replayed the step that created a file, and then deleted it. The commit exited 0, and the head kept the file (P1).
  A return to the base's content was dropped likewise, and a rebase brought the head's version back without a conflict.
- **Cause:** The mount's base lacks the file, so the mount has no change there, and the path counted as undone.
- **Fix:** If the replayed commit is newer than the path's base, a commit or rebase compares an undone path with the head, and a difference is a conflict.
  A commit that replays a later step is exempt, since the first run saved that deletion. It also no longer keeps the other replayed changes from being skipped.
- **Rejected:** Saving the deletion. Release 9f07e9e tells a command to undo a replayed step, which gives the same bytes, and saving that would delete the first run's work.
- **Cost:** Such a commit makes up to two reads. A command that undoes a replayed step on a mount from before the first commit gets a conflict, which `run --retries` resolves.
- **Not covered:** `status` and `unmount` got [a fix of their own](unmount-drops-a-reverted-replay.md). A checkpoint does not record such a path as a change; for a deleted file, the resumed mount's commit was a conflict too.
- **Test:** `TestRevertedReplayIsNotDropped` in `test/writeback`.
