# The repeat of a canceled Go `Put` saves a file without its first bytes

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** The context ends while `Put` reads its input, and it returns `ErrUnavailable`. A repeat with the same reader succeeds.
- **Cause:** `upload` does not rewind a reader that a pending read may still use.
- **Suggested fix:** Read an `io.ReaderAt` by offset, so that its position does not change.
- **Test:** `TestRepeatOfACanceledPutLacksItsFirstBytes` in `test/writeback`, as an expected failure.
