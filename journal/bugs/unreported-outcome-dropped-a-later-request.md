# An unreported outcome discarded the record of a later commit

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A commit with a precondition was applied and exited 76. The same command, for a later change, exited 76 before the executor stored it. A plain commit then saved that change although the precondition failed. A fork target was lost in the same way (C27, X8).
- **Cause:** `AdoptRequest` took each record without a key for the applied commit's own, if the outcome had its preconditions.
- **Fix:** A record has its call's acknowledgement ID, and the commit state has that of the last executed call. The record of another call opens a request, as if that call had been interrupted.
- **Cost:** One field in the commit state. After two lost calls, the next commit inherits the second one's options even if that was only a repeat, and one with other paths or a fork target exits 75 once.
- **Test:** `TestUnstoredRequestAfterAnUnreportedCommit` in `test/writeback`, and `test_unreported_result_does_not_discard_a_later_record`.
