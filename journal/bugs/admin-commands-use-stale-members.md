# The operator's commands failed with the identity of a stopped founder

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` and `cluster remove` exited 75 while two of three nodes served. The founder's peers had been replaced.
- **Cause:** The commands contacted only the nodes in `members.json`, which a storage node never updates.
- **Fix:** They also contact the membership that the node keeps in its `consensus` file.
- **Cost:** None.
- **Test:** `TestStoppedFounderIdentityReachesTheCurrentMembers`.
