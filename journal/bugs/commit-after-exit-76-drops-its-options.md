# The commit after exit 76 dropped the preconditions, the key and the result of the first

**Found by** three independent testers (models).

**Symptom.** A plain `commit` saved work that `--require-unchanged` had to refuse, without its key and message. That followed a kill during the upload, an expired
upload or request, a lost reply, or a rebase. After a rebase or a failed recovery, an applied commit was reported as unchanged or as `not_found`.

**Cause.** The executor stored a request only with its finished command, and forgot it as soon as it had sent an answer that might not arrive.

**Fix.** The options are synced before the capture. They and the result stay, also through rebases and checkpoints, until the client calls `AcknowledgeCommit`
(`writeback/request.go`). The next commit reports that result, or executes under those options. The mount stays locked for up to 2 s for the acknowledgement,
so that a concurrent commit does not take the answer for a lost one. An executor can still die before it stores anything, so every advice is now to repeat the same
flags, and `run` prints that command. A call that stores the options first was rejected: its own lost reply would be a 75 for a request that a later commit executes.

**Cost.** One more call on the executor's socket and one more fsync for each commit, and a second fsync for one with options. Not measured.
A client that never acknowledges keeps the old behavior after a lost reply.

**Test.** `TestPlainCommitAfterALostReply`, `TestAnotherRequestAfterALostReply`, `TestResultOutlivesTheSnapshot`, `TestPendingCommitOfThePreviousReleaseKeepsItsOptions`,
`TestCommitCommandOfARunHasAllItsOptions` and `test_refusal_stays_until_it_is_received`.

**Faults of the first fix**, found by another tester (a model) and fixed:

- A plain commit inherited the merge mode and `--allow-open-files` of a `--path` commit for every path. It now inherits a merge mode only for the same paths, and never the other.
- One exit 75 of a plain commit dropped the request, so its retry had no preconditions. That call now exits 76. So does a refusal whose acknowledgement fails.
- `commit --path` returned the result of a commit to a fork, and `run --checkpoint` took an earlier answer for its own. `run` now commits again after such an answer.

Their tests are `TestPlainCommitInheritsConditionsAndNoPermissions`, `TestRefusalIsFinalOnlyOnceItIsAcknowledged` and `TestResumedRunDoesNotTakeAnEarlierAnswerForItsOwn`.
An interrupted commit of a run's own command made the run exit 75 (`TestRunCommitsAfterAnInterruptedCommitOfItsWork`).
