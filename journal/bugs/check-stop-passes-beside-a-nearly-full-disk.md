# `check-stop` passed beside a node that accepted no pack

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** One of three nodes had 4.5% of its disk free. After the allowed stop of another, a commit of 2 MiB failed with `no_space`.

**Cause.** The check used the log's threshold of 3%. Packs stop at 5%, which is where a filling disk then stays.

**Fix.** A node also reports the pack store's own verdict, which includes its quota.

**Cost.** None.

**Test.** `TestCheckStopCountsOnlyVotersThatCanServe`.
