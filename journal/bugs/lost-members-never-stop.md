# Members that were declared lost never stopped

- **Found by:** an independent tester (a model). Release 1e12859 did not have it.
- **Symptom:** After a partition healed, the lost majority went on as a second cluster, and two commits of one path were both acknowledged as generation 2.
- **Cause:** `declare-lost` revokes the lost members, so the survivor refused the Raft streams to which it would have answered with their removal.
- **Fix:** A revoked storage node may open a stream. Its messages count only if they name a removed member as their sender, and are only answered with the configuration.
- **Rejected:** Admitting those streams as before. A message does not prove its sender's ID, so a revoked node could write the log or declare others lost.
- **Cost:** A revoked storage node can still read the membership and the log position.
- **Test:** `TestRevokedLostMembersStopWhenTheyReachASurvivor`.
