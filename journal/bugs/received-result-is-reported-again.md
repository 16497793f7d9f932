# A result that the caller had received was reported again

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The executor died between a commit's reply and its acknowledgement. A Python `with` block then raised `OutcomeUnknownError` after a successful commit,
  and the plain commit after a successful `--to-fork` exited 0 and saved nothing (C1). The block also raised after a lost reply and a later keyed commit without changes.
- **Cause:** The result stayed unreported in both cases.
- **Fix:** A client whose acknowledgement fails records it [at the mount's root](plain-commit-after-an-unstored-request.md), where the next commit or unmount finds it.
  A later commit's result replaces an unreported one also if it has no changes.
- **Not covered:** A caller that cannot write the mount's root.
- **Cost:** Not measured.
- **Test:** `TestResultIsNotReportedAgainAfterALostAcknowledgement` and `TestRunLifetime` in `test/writeback`, and `test_result_is_not_reported_again_after_a_lost_acknowledgement`.
