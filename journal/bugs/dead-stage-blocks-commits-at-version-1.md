# A dead executor's large commit blocked other large commits during an upgrade

- **Found by:** an independent tester (a model).
- **Trigger:** At format version 1, an executor dies while it publishes a large commit that the leader would refuse. The workspace's other large commits exited 76 for up to 15 minutes.
- **Cause:** `GuardVersion1Commit` answered `busy`, and only the dead sender appended the rejection (U1). It came with [the leader's refusals](release-bugs-during-an-upgrade.md).
- **Fix:** The guard returns the queued command with its rejection, and the leader appends that before it answers `busy`. A sender that is alive gets the recorded refusal.
- **Cost:** None.
- **Test:** `TestLeaderRefusesTheLargeCommitOfADeadSenderAtVersion1` in `test/upgrade`.
