# After two lost calls, the repeat of an applied commit exited 1

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `commit -m TEXT` was applied and exited 76. Its repeat exited 76 before the executor stored it. `status` ran, and the mount's parent was renamed. The next repeat was `not_found` (C3).
- **Cause:** The second record opened a request beside the outcome, so `reportOutcome` did not report that. The second call could be a new commit of later changes, which a mount that is not in place cannot show.
- **Fix:** `AdoptRequest` decides while the mount is in place. It drops the record if the mount has no unsaved change and the record has no further condition, because that request would only report the outcome.
  With a later change the repeat still fails, and its error names the applied generation.
- **Cost:** One more scan of the mount when such a record is adopted.
- **Test:** `TestRepeatAfterTwoLostCallsAndARename` in `test/writeback`.
