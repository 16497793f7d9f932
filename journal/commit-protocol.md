# The commit protocol as a state machine

**Problem.** The protocol was five optional fields that ten files read. A call that the executor never stored was replaced by an extended attribute, which needed write access, held 4 KiB and named no mount. That caused five known bugs.

| option | result |
| --- | --- |
| One streaming call that sends "stored" first | Rejected without building it. A client that gives up just before that message reports `unavailable` while the executor applies the commit. |
| `BeginCommit`, then `Commit` | Chosen. The first call applies nothing of its request, so its lost reply is `unavailable`. A commit without options omits it. |
| `outcome_unknown` for a refusal whose acknowledgement failed | Removed. It needed a record that revokes the acknowledgement. The refusal is true in any case. |
| Judging preconditions after a rebase | Removed. The rebase is refused, and `commit --abort` is the way out. |
| A new stored format | Not needed. `Decode` derives the named state from the old fields, which executors of the last release read from checkpoints. |
| The fence as a wrapper around `Execute` | Replaced. Its three branches that repeat an execution were outside the model. They are now the effects `ReadFence` and `StoreFence`. |

**Limit.** The executor cannot tell a lost reply from a lost next call. So a mount can retain options or a result that its caller is done with. A fork target that was stored and never executed is refused, not inherited.

**Cost.** A commit without options makes two serial syncs: the attempt and the acknowledgement. One with options also syncs its request, as before, and makes one more local call. The aim of two was missed: a deferred acknowledgement is lost if the executor is killed within 10 ms, and the result is then reported twice. An unsynced file of acknowledged tickets might prevent that, and was not tried. Latency was not measured.

**Tests.** `commitfsm` plays all schedules of one job with up to two faults, about 197,000 for seven kinds of job, and exposes nine planted bugs. `TestJobSurvivesACrashAtEachEffect` kills a real executor before and after each effect.
