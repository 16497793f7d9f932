# Python's `put` committed a prefix of a non-blocking input

- **Status:** fixed.
- **Found by:** an independent tester (a model). No release has the bug.
- **Symptom:** With a buffered, non-blocking socket as its input, `put` succeeded with only the bytes that had arrived.
- **Cause:** [The fix of its timeout](python-put-outlasts-its-timeout.md) called `read1` on every buffered input, and `read1` reports `EAGAIN` as EOF.
- **Fix:** `read1` follows only the poll of a pipe. Another non-blocking input without data is `InvalidArgumentError`.
- **Cost:** None.
- **Test:** `test_put_refuses_a_nonblocking_input_without_data`.
