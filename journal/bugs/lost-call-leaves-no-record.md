# A commit lacks its preconditions, or a kept mount expires, after a call that left no record

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](plain-commit-after-an-unstored-request.md).
- **Trigger:** The executor dies before it stores a call, and the caller cannot write the mount's root or uses the Connect API directly. A power loss within seconds can act the same. The next plain `commit` lacks the first one's key and preconditions, a result can be reported twice, and a mount that `run` kept still has its TTL. With any caller, that commit lacks a message of over 1 KiB, as the first error says.
- **Cause:** A client records such a call in an unsynced extended attribute of the mount's root, and has no other channel while the executor is down (C27, CP11).
- **Fix:** [The commit protocol](../commit-protocol.md) has no such channel. `BeginCommit` stores the options before `Commit` is sent, so a call that is lost sooner is `unavailable`. The ticket of an acknowledgement is stored, and a client repeats one that failed. `run` reports `kept_until` for a mount whose TTL it could not remove.
- **Second fix:** A `run` that exited 75 had stored no request, so a plain commit of its kept mount had no preconditions. `run` now gives them to `Mount`. Sending them at its end would miss the usual cause, an executor that is down.
- **Limit:** If the executor is down between a result and its acknowledgement, another process's next commit reports that result again. No protocol can tell a lost result from a lost acknowledgement.
- **Third fix:** That report has `repeated: true`, so it no longer claims that this call saved the generation.
- **Test:** `TestPlainCommitAfterALostCall`, `TestClientRepeatsAFailedAcknowledgement`, `TestRunReportsTheExpiryOfAnUnconfirmedMount` and `TestKeptMountHasThePreconditionsOfItsRun` in `test/writeback`. `TestSecondReportOfAResultSaysSo` covers the limit.

## Review

A model that did not write the code checked the argument. **It holds.** The executor's record is the same whether the reply or the acknowledgement was lost, so it must repeat the result or risk that nobody gets it, and the second would hide a saved commit.
By `reportOutcome`, a commit without a key that has later changes still executes, unless the result was a replay or a fork. Nothing is applied twice.
