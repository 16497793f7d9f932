# A node died when the reader of its log went away

- **Status:** fixed.
- **Found by:** reading the code.
- **Symptom:** An executor whose standard error was a pipe without a reader ended with SIGPIPE at its next log line.
- **Cause:** That is Go's default for descriptors 1 and 2.
- **Fix:** Storage nodes, executors, device servers and `run` catch the signal, so the write fails instead.
- **Cost:** The log lines are lost.
- **Test:** `TestExecutorOutlivesTheReaderOfItsLog` in `test/writeback`.
