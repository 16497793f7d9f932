# A copy missed a move through an outside directory

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A file that was renamed out of the mount, and then into an excluded directory, was saved as a deletion.
- **Cause:** An event went only to the owner of its source directory. A failure to open that directory also counted as its deletion.
- **Fix:** Without such an owner it goes to that of its target. If either directory cannot be examined, it goes to every record of the file system.
- **Cost:** A second lookup for each rename between two directories outside all mounts.
- **Test:** `TestFileThatLeavesAndReturnsIsFollowed` in `internal/executor/snapshot/renames`, and `TestCopyOfADeletedSourceIsSavedOrRefused` in `test/writeback`.
