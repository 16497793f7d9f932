# A resumed checkpoint conflicts where its original merges

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** `rebase --live`, append to a file, and `checkpoint`. Another commit appends, and the retention passes. On another executor, the resumed mount's `commit --merge union` exits 3 (CP4).
- **Cause:** A checkpoint pins only the first base and the mount's commits, and stores only the chunks that the mount shows.
- **Suggested fix:** Store the saved content of each changed path that a live rebase brought in, or pin that generation.
- **Test:** `TestResumedMountLacksTheAncestorOfALiveRebase` in `test/knownbugs`, as an expected failure.
