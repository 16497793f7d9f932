# After `declare-lost`, a cluster whose survivors are all leaving accepts no pack

- **Status:** partly fixed. Such a cluster accepted no member either, so it could not recover. It now accepts a member, and then packs.
- **Found by:** an independent tester (a model).
- **Trigger:** `cluster remove` of a node is in progress, and `declare-lost` names all the others. Uploads exit 75, and `cluster add` did too.
- **Cause:** The override leaves the survivor's status as it is. `checkJoinIsNext` made a join wait for the removal that needed it, and `checkRunning` counted no leaving member.
- **Fix:** `AddMember` skips both checks if every member is leaving. Its read index has shown that a majority runs. The removal then goes on, as the zone rule allows.
- **Cost:** none.
- **Still open:** Until that join, `acceptShards` refuses each pack. Counting the survivor's shards, or cancelling its removal, changes how a log entry is applied, and needs a new format version.
- **Test:** `TestJoinIsAcceptedIfEveryMemberIsLeaving` in `internal/storage/membership`. `TestPackIsRefusedWhileTheOnlyMemberIsLeaving` in `internal/storage/state` is an expected failure.
