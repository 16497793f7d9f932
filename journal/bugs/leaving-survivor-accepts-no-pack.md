# After `declare-lost`, a cluster whose survivors are all leaving accepts no pack

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** `cluster remove` of a node is in progress, and `declare-lost` names all the others. Uploads exit 75, and `cluster add` did too.
- **Cause:** The override leaves the survivor's status as it is. `checkJoinIsNext` made a join wait for the removal that needed it, and `checkRunning` counted no leaving member.
- **Fix:** `AddMember` skips both checks if every member is leaving. Its read index has shown that a majority runs. The removal then goes on, as the zone rule allows.
- **Cost:** none.
- **Closed by:** At format version 4 the leader cancels the removals if no member would stay. Counting a leaving member's shards was rejected: placement, acceptance and the check before a removal would each need the exception.
- **Test:** `TestJoinIsAcceptedIfEveryMemberIsLeaving` in `internal/storage/membership`, and `TestOverrideCancelsTheRemovalOfItsOnlySurvivor` in `test/membership`.
