# Ctrl-C on `producer | snapws put` committed truncated input

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** SIGINT to the process group replaced the file with a prefix in 36 of 400 trials. `put` exited 76, and a repeat with its request ID and the whole content replayed that commit.
- **Cause:** The signal also ends the producer. The client sent its last message for that EOF before the signal had canceled the context. `create --from-tar`, the only other command that uploads standard input, had the same race.
- **Fix:** At the EOF of an input that cannot seek, both commands wait until any signal that was sent to them has canceled the context, and then exit 75. None of 6,000 trials saved a prefix.
- **Not covered:** A pipe does not tell why its writer ended, so `put` runs the producer itself, and needs `--accept-pipe` for a pipe. With that flag, the output of a producer that ends before `snapws` is signalled is saved. The [theoretical gap of `run`](group-signal-commits-an-interrupted-run.md) applies too, and the wait for a pending signal ends after 1 s. A Go program handles its own signals, so its reader must return the producer's failure.
- **Cost:** Such an upload reads the status of its threads in `/proc` twice. Not measured.
- **Test:** `TestPendingSignalAtEOFAbortsTheUpload` and `TestFlushSignalsCancelsTheContext` in `internal/cli`.
