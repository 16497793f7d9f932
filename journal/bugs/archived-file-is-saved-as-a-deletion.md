# A file that was archived into an output directory was saved as a deletion

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Beside any commit, `cp` or `ln` with `rm`, and `mv` with `gzip`, left the file at no path.
- **Cause:** Only a recorded rename to an existing file counted as a move.
- **Fix:** A copy is a target for [the check of targets](../move-targets.md), and renames that end at a left-out path without a file are a gap. A conversion without a rename is [another bug](converted-file-is-lost.md).
- **Cost:** A run that renames a source to such a path and deletes it there needs `--omit .` beside an omission.
- **Test:** `TestFileThatIsConvertedAfterItsMoveRefusesAnOmission` and `TestCopyOfADeletedSourceIsSavedOrRefused` in `test/writeback`, and `TestRandomCommitsLoseNoCopyOfADeletedSource` in `internal/executor/merge`.
