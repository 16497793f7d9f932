# The repeat of a failed `put` saved an empty file

- **Status:** fixed, but open for a new wrapper: `TestPutOfANewWrapperAroundAConsumedReaderIsTruncated` is its expected failure.
- **Found by:** an independent tester (a model).
- **Symptom:** Python's `put` raised `UnavailableError`, and its repeat with the same file object committed no bytes.
- **Cause:** The first call had read the object to its end.
- **Fix:** After an error, `put` and the import of a tar archive rewind their input to where they began, in Go too.
- **Second find:** Another independent tester (a model) lost a file in the same way through a `bytes.Buffer`, and through a Python file that cannot seek. The first fix had skipped such inputs silently.
- **Second fix:** A `bytes.Buffer` is consumed only by a call that succeeds. Any other input that a failed call has read is remembered by a weak reference, and a later call with it is refused before it sends anything.
  Making the first error not retryable was rejected, because `outcome_unknown` must be repeated too. Comparing a repeat's first bytes was rejected, because only a request ID tells a repeat from a new call.
- **Not covered:** A new wrapper around a consumed reader, and a Go reader that is no pointer and wraps none. A read that the context interrupted has [its own fix](repeat-of-a-canceled-put-is-truncated.md).
- **Cost:** A reader that gets new content after a failed call, as a `tar.Reader` does, must be wrapped anew.
- **Test:** `TestRepeatOfAPutSavesTheWholeContentOrIsRefused`, `test_repeat_of_a_put_refuses_a_consumed_file`, `TestFailedPutRewindsItsReader` in `test/writeback`, and `test_failed_put_rewinds_its_file`.
