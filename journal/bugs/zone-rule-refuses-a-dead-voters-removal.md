# The zone rule refuses the removal of a dead voter

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** Of three nodes in three zones, one is leaving and another dies. `cluster remove` of the dead one exits 1 (N23). So does any other removal that gives one zone a majority.
- **Cause:** `applyChange` checks the zones of the staying members, and has no input for liveness.
- **Closed by:** At format version 4 the leader probes the member, and records in the log entry that it is down. Every node then skips the zone rule: a member that is down protects no zone.
- **Rejected:** A removal without the leaving state would let a new pack count a shard on that member after the check of the catalog. `REMOVE_LOST` skips the rule, but refuses every earlier mount.
- **Test:** `TestZoneRuleExemptsOnlyAMemberThatIsDown` in `internal/storage/consensus/replica`, and `TestDeadVoterIsRemovedDespiteTheZoneRule` in `test/membership`.
