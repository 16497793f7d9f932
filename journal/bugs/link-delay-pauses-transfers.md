# A delay on the leader's link stopped all bulk transfers

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** With 40 ms more each way, every large commit and cold mount exited 75, while all nodes were ready.
- **Cause:** The pacer compared acknowledgements with the connection's lowest round trip, and paused until one was timely. A follower's only stream leads to the leader, so all nodes paused.
- **Fix:** A pause ends after 1 s. The smoothed round trip then becomes the base, and falls again with it. A stream that acknowledged nothing is ignored until it does.
- **Cost:** One pause of 1 s when the delay begins. Bulk transfers no longer yield to a standing queue of other traffic.
- **Tests:** `TestDelayThatAPauseDoesNotShortenStopsNoTransfer`.
