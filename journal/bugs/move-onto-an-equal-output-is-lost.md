# A file that was moved onto an equal output was deleted

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `cp r build/`, a commit that omitted the copy, and `mv r build/` left the file at no path. So did that move beside `rm -r build`.
- **Cause:** The target equaled its saved entry, so nothing required it.
- **Fix:** An omitted output no longer counts as saved, so it is a required write. A saved one is [a dependency](move-over-an-equal-file-is-lost.md).
- **Cost:** As there.
- **Test:** `TestMoveOverAnEqualFileDependsOnIt` in `test/writeback`, and `TestRandomCommitsLoseNoCopyOfADeletedSource` in `internal/executor/merge`.
