# The repeat of a failed `put` saved an empty file

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Python's `put` raised `UnavailableError`, and its repeat with the same file object committed no bytes.
- **Cause:** The first call had read the object to its end.
- **Fix:** After an error, `put` and the import of a tar archive rewind their input to where they began, in Go too.
- **Second find:** Another independent tester (a model) lost a file in the same way through a `bytes.Buffer`, and through a Python file that cannot seek. The first fix had skipped such inputs silently.
- **Second fix:** A `bytes.Buffer` is consumed only by a call that succeeds. Any other input that a failed call has read is remembered by a weak reference, and a later call with it is refused before it sends anything.
  Making the first error not retryable was rejected, because `outcome_unknown` must be repeated too. Comparing a repeat's first bytes was rejected, because only a request ID tells a repeat from a new call.
- **Third fix:** A new wrapper, such as `io.LimitReader`, hid the consumed reader. All three clients now record the size and the first 4 KiB of what a failed call has read for each path, and check the next content that cannot seek.
  If that is empty, it is `invalid_argument`. If the failed call had not reached the end, and the content is shorter or starts otherwise, it may be the remainder or new content. It is then read to its end, and is `unavailable`:
  a repeat with new content passes, and one with the same source is empty. Following wrappers by reflection was rejected, because it reaches a pooled HTTP connection, which a correct repeat shares.
- **Not covered:** A repeat through another client, or after failures for 1,024 other paths. A remainder that starts like the whole, as a run of zeros does. A wrapper that ends before its source.
  A read that the context interrupted has [its own fix](repeat-of-a-canceled-put-is-truncated.md).
- **Cost:** A reader that gets new content after a failed call, as a `tar.Reader` does, must be wrapped anew. After an interrupted upload, other content for that path needs one more attempt. After any failed upload, an empty stream for that path is refused until another content is saved.
- **Test:** `TestRepeatOfAPutWithANewWrapperIsRejected` in `client`, its counterparts for Python and TypeScript, `TestRepeatOfAPutSavesTheWholeContentOrIsRefused`, `test_repeat_of_a_put_refuses_a_consumed_file`, `TestFailedPutRewindsItsReader` in `test/writeback`, and `test_failed_put_rewinds_its_file`.
