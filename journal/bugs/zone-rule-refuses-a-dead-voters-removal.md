# The zone rule refuses the removal of a dead voter

- **Status:** open. Nothing is lost, and `cluster add` works.
- **Found by:** an independent tester (a model).
- **Trigger:** Of three nodes in three zones, one is leaving and another dies. `cluster remove` of the dead one exits 1 (N23). So does any other removal that gives one zone a majority.
- **Cause:** `applyChange` checks the zones of the staying members, and has no input for liveness.
- **Why no fix:** Every node repeats that check when it applies the entry, so an exception needs a new format version.
- **Rejected:** A removal without the leaving state would let a new pack count a shard on that member after the check of the catalog. `REMOVE_LOST` skips the rule, but refuses every earlier mount.
- **Test:** `TestZoneRuleRefusesASecondRemoval` in `internal/storage/consensus/replica`, as an expected failure.
