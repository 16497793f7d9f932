# A node that died while joining a leaving survivor could be neither removed nor replaced

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** After `declare-lost`, [every survivor is leaving](leaving-survivor-accepts-no-pack.md), and the first new node dies during its join. `cluster remove` exited 76, and another `cluster add` was `busy` (N23).
- **Cause:** `RemoveMember` waited for a backfill to a membership without a staying member, which no pack can pass.
- **Fix:** That check counts the leaving members' shards if no member stays. Their own removal still waits for another join and its backfill.
- **Cost:** none.
- **Limit:** The removal still waits while the survivors have too few shards of a pack, as when the backfill has moved its only copy to the dead node. Restart that node, or run `declare-lost` for it.
- **Test:** `TestDeadJoiningMemberIsRemovedIfALeavingMemberHasEveryPack` in `internal/storage/membership`.
