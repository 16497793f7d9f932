# After exit 76, a plain commit lacked a long message without notice

- **Status:** fixed.
- **Found by:** an independent tester (a model), and a reading of the code for the Python client.
- **Symptom:** A commit with a message over 1 KiB exited 76 before the executor had stored it. The next plain commit had no message, and the error had not said so (C27).
  The Python client also dropped shorter messages, from 171 non-ASCII characters.
- **Cause:** A client's record omits such a message, and writing it counted as a success. Python measured the message with JSON's ASCII escapes.
- **Fix:** The error names the omitted message, as C27 requires. Python measures and writes UTF-8.
- **Not covered:** The plain commit still lacks a message over 1 KiB. ext4 has 4 KiB for all attributes of a directory, which the preconditions need.
- **Cost:** None.
- **Test:** "message over the limit" of `TestPlainCommitAfterAnUnstoredRequest` in `test/writeback`, `test_error_names_a_message_that_the_record_omits` and `test_plain_commit_has_the_options_of_an_unstored_request`.
