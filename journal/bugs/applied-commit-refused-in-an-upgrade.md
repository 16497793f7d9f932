# An applied commit was reported as refused during a rolling upgrade

- **Found by** an independent tester (a model), in [an unreleased fix](reused-request-id-is-not-refused.md).
- **Symptom.** A keyed commit was applied under a leader of one build, and repeated under a leader of the other. It exited 1 with "request ID was already used for another operation".
- **Cause.** Apply identifies an operation by the bytes of the command's last field from number 10 on. The new `request_arguments` had number 90, and a leader that does not know it encodes it last.
- **Fix.** It has number 9. That was the last free one, so a further field must go into an operation or an existing message. There is no other cost.
- **Test.** `TestOperationHashDoesNotDependOnTheLeadersBuild`, which also checks the numbers of all fields.
