# `unmount` dropped the uncommitted deletion of a file that a replayed step created

- **Status:** fixed.
- **Found by:** the developer (a model) who fixed [the related bug](deletion-of-a-replayed-file-is-dropped.md).
- **Symptom:** A rerun from the first run's generation replayed the step that created a file, and deleted the file. `status` listed no change, `unmount` exited 0, and the head kept the file.
- **Cause:** The mount's base lacks the file, so the mount had no change there. Only a commit or rebase compared that path with the head (I6).
- **Fix:** Every reverted replay counts as a change in `status`, `unmount`, `drain --checkpoint` and the expiry of a TTL.
- **Rejected:** Comparing with the head, because `status` and `unmount` work without storage.
- **Cost:** The path blocks `unmount` even if the head has the mount's content there. A commit then frees it.
- **Test:** `TestRevertedReplayIsAnUncommittedChange` and `TestDrainCheckpointsARevertedReplay` in `test/writeback`.
