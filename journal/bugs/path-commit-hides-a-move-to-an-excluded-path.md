# `commit --path` hid a later move to an excluded path

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `mv d/a b`, `commit --path d`, `mv b tmp/` and `commit` left the file at no path.
- **Cause:** Once the deletion was saved, the move had no source.
- **Fix:** A commit of only the source of a move exits 1.
- **Cost:** It needs `--path` or `--omit` for the target.
- **Test:** `TestCommitOfOnlyTheSourceOfAMoveIsRefused` in `test/writeback`, and `TestRandomCommitsLoseNoCopyOfADeletedSource` in `internal/executor/merge`.
