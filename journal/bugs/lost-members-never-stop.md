# Members that were declared lost never stopped

- **Found by:** an independent tester (a model). Release 1e12859 did not have it.
- **Symptom:** After a partition healed, the lost majority went on as a second cluster, and two commits of one path were both acknowledged as generation 2.
- **Cause:** `declare-lost` revokes the lost members, so the survivor refused the Raft streams to which it would have answered with their removal.
  It also refused those of an older build, once it had raised the format version.
- **Fix:** Such a node may open a stream that names a removed member as its sender. Its messages are only answered with the configuration.
- **Rejected:** Admitting those streams as before. A message does not prove its sender's ID, so a revoked node could write the log or declare others lost.
- **Cost:** A revoked storage node can still read the membership and the log position.
- **Tests:** `TestRevokedLostMembersStopWhenTheyReachASurvivor`, `TestLostMembersOfTheReleaseStopWhenTheyReachASurvivor`.
