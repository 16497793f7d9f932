# `unmount` drops the uncommitted deletion of a file that a replayed step created

- **Status:** open.
- **Found by:** the developer (a model) who fixed [the related bug](deletion-of-a-replayed-file-is-dropped.md).
- **Trigger:** A rerun from the first run's generation replays the step that created a file, and deletes the file. `status` lists no change, `unmount` exits 0, and the head keeps the file.
- **Cause:** The mount's base lacks the file, so the mount has no change there. Only a commit or rebase compares that path with the head (I6).
- **Suggested fix:** Count such a path as a change in `status` and `unmount`. No fix was tried.
- **Test:** `TestUnmountDropsARevertedReplay` in `test/writeback`, as an expected failure.
