# `check-stop` of the leader ignored a cut link between the followers

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With the link between the two followers cut, `check-stop LEADER` exited 0, and the stop ended the service.
- **Cause:** It tested only each voter's link to the leader, which was about to stop.
- **Fix:** Each node calls the others for this request. If the leader is named, only voters that all reach each other count, since any of them can have the longest log.
- **Rejected:** The results of the periodic probes of the pack stores. They are stale for seconds after the restart that precedes the next `check-stop` of an upgrade.
- **Cost:** A member that drops packets makes the command take 4 s in place of 2 s. A node of release 6d97976 reports no links.
- **Test:** `TestCheckStopOfTheLeaderRequiresLinksAmongTheOthers`.
