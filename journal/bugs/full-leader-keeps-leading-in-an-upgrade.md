# A full leader did not hand over to followers of 1e12859

- **Found by:** an independent tester (a model).
- **Symptom:** During an upgrade, every commit exited 75 with `no_space` while two of three disks were nearly empty.
- **Cause:** The handover needs a majority that reports free space, and that release has no such field.
- **Fix:** Such a member counts as having free space if its pack store is writable.
- **Cost:** A full leader probes the pack stores once a second.
- **Test:** `TestFullLeaderHandsOverToWritableMembersOfVersion1`.
