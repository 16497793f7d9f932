# Python's `put` ignored its timeout on a slow pipe

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With `timeout=1` and an unbuffered pipe that gave 16 KiB every 20 ms, `put` raised only at EOF, after 10.4 s.
- **Cause:** The client checked its deadline only while the socket was not ready, and read its input without one.
- **Fix:** In both clients, `put` and `create_from_tar` check the deadline after each read, and poll a pipe with it before they read.
- **Not covered:** One blocked `read` of another input, such as a socket or a `gzip` wrapper of a pipe, runs in the caller's thread and is not interrupted.
- **Cost:** One `fstat` for each read of a file, and a `poll` for each read of a pipe. Not measured.
  The executor's deadline, up to 1 s before the client's, now covers the wait for the input, as on the command line.
- **Test:** `test_timeout_bounds_an_upload_to_a_writable_socket` and `test_timeout_bounds_the_read_of_a_stalled_pipe` in `clients/python/tests/test_timeouts.py`.
