# `put -- CMD` exited 1 for a timeout

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** If `--timeout` or a signal preceded the start of `CMD`, the error was `invalid_argument`.
- **Cause:** Every failure to start counted as a bad command.
- **Fix:** It is `unavailable` once the context has ended.
- **Cost:** None.
- **Test:** `TestProducerThatATimeoutPrecedesIsUnavailable`.
