# Idle watches stopped commits

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** With 12,000 idle watches, another namespace fell from over 20 runs a second to about two.
- **Cause:** Each poll held 32 KiB of the leader's one request budget for 5 s, so 8,192 polls left nothing for commits. On an executor or gateway, watches could likewise take all 4,096 calls.
- **Fix:** Polls, small commands, small reads and large requests each have a budget. So have the watches of an executor or gateway. The same load leaves 26.6 of 28.5 runs a second.
- **Cost:** Each watched workspace is still polled by itself: 12,000 took 1.2 cores of three nodes. Beyond 32,768 polls, the others are repeated with a delay.
- **Tests:** `TestBacklogsOfOtherRequestsLeaveRoomForSmallCommands`, `TestMountsLeaveCallsForBegunRuns`.
