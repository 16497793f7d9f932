# The repeat of a canceled Go `Put` saved a file without its first bytes

- **Status:** fixed for an input that can seek.
- **Found by:** an independent tester (a model).
- **Symptom:** The context ended while `Put` read its input, and it returned `ErrUnavailable`. A repeat with the same reader succeeded, without the bytes that the first call had read.
- **Cause:** `upload` did not rewind a reader that a pending read might still use.
- **Fix:** An `*os.File` is read by offset, and its position moves only after a success. For another reader, the rewind waits for the pending read.
  Reading every `io.ReaderAt` by offset was rejected: a type that embeds a file and overrides `Read` would upload the wrong bytes.
- **Cost:** A seekable reader other than an `*os.File` delays the result of a canceled call until its `Read` returns.
- **Test:** `TestCanceledPutRewindsItsReader` in `test/writeback`.
