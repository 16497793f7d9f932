# `backup verify` hung if `$TMPDIR` was full

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** It outlasted `--timeout`, survived SIGTERM, and logged 100 errors a second.
- **Cause:** Pebble retries a failed flush for ever, and a write waits in the resulting stall without a context. Closing the database cannot end that wait, since the writer holds the commit lock.
- **Fix:** The scratch database has no write stalls. Its writer waits for a flush after each 32 MiB, and that wait ends with the context or the first background error, which gives `no_space`.
- **Cost:** None seen.
- **Test:** `TestScratchStateFailsWhenItsDiskIsFull` in `internal/admin/backup`.
