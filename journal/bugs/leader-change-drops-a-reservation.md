# A rerun executed a third time after a change of leader

- **Found by:** a model that examined the first release's recorded caveats. CI also showed it once, in `TestRerunsOfACounterAreSerialized`, when load changed the leader.
- **Symptom:** A rerun of `run --retries 5` held its reservation, a second run waited for it, and the leader was killed. The first executed three times in 4 of 4 tries, and twice without the kill (X20). Nothing was lost.
- **Cause:** Reservations are only in the leader's memory. The holder renews every 500 ms, and a waiter's request or a commit could reach the new leader first.
- **Fix:** Before it queues a rerun, the leader marks the workspace in the log, and renews that mark every 10 s. For its first 2 s, a new leader lets only renewals pass in a marked workspace.
- **Rejected:** Holding back every workspace, which would add 2 s to each failover. Holding back only other reruns, because a plain commit of the path also costs the holder an execution.
- **Cost:** After a change of leader, the commits of a workspace that had a rerun in the last 30 s wait for up to 2 s. It needs format version 3 and an upgraded executor.
  A holder that does not reach the new leader within those 2 s loses its reservation, as under one leader.
- **Test:** `TestNewLeaderWaitsForTheRenewalOfARerunsReservation` in `test/writeback`. The earlier test, which raced a waiter with the renewal in 60 restarts, passed too.
