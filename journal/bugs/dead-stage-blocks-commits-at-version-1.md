# A dead executor's large commit blocks other large commits during an upgrade

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** At format version 1, an executor dies while it publishes a large commit that the leader would refuse. The workspace's other large commits exit 76, by the code for 15 minutes.
- **Cause:** `GuardVersion1Commit` answers `busy`, and only the dead sender appends the rejection (U1). It came with [the leader's refusals](release-bugs-during-an-upgrade.md).
- **Suggested fix:** Let the leader append the rejection.
- **Test:** None yet.
