# `doctor` on a storage node failed after any removal

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** It probed the removed node, and never an added one.
- **Cause:** It read `members.json`, which only executors rewrite.
- **Fix:** It reads the membership that the storage node saved.
- **Cost:** None.
- **Tests:** `TestDoctorOnAStorageNodeChecksTheCurrentMembers`.
