# `check-stop` passed beside a hung disk

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** One follower's file system had been frozen for 25 s. It was `ready`, and the stop that `check-stop` allowed ended the service.

**Cause.** Only operations on shard files were watched. Heartbeats and apply do not wait for the log's write, so the node also reported the leader's applied index.

**Fix.** A node reports the age of its current write of the log. `check-stop` does not count it after 2 s, and it is not ready after 15 s. Nor does `check-stop` count a voter that is 10 s behind the leader.

**Cost.** None.

**Test.** `TestCheckStopDoesNotCountAHungLog` and `TestCheckStopCountsOnlyVotersThatCanServe`.
