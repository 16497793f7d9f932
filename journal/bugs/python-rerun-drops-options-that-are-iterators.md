# A Python rerun lost the options that were iterators

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With an iterator for `save` or `track_reads`, the rerun dropped its output or saved a stale read.
- **Cause:** `run` copied only `require_unchanged`.
- **Fix:** It copies every list option before its first call.
- **Cost:** None.
- **Test:** `test_rerun_has_the_options_of_iterators`.
