# The repeat of a failed `put` saved an empty file

- **Status:** fixed for an input that can seek.
- **Found by:** an independent tester (a model).
- **Symptom:** Python's `put` raised `UnavailableError`, and its repeat with the same file object committed no bytes.
- **Cause:** The first call had read the object to its end.
- **Fix:** After an error, `put` and the import of a tar archive rewind their input to where they began, in Go too.
- **Not covered:** A pipe. A read that the context interrupted has [its own fix](repeat-of-a-canceled-put-is-truncated.md).
- **Cost:** None.
- **Test:** `TestFailedPutRewindsItsReader` in `test/writeback`, and `test_failed_put_rewinds_its_file`.
