# A shard that gave a medium error, or could not be opened, was never rebuilt

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** `verify` exited 1 every time, while the holder stayed ready and no metric moved.
- **Cause:** Only a checksum failure and `EIO` counted as damage. A direct read reports a bad sector as `ENODATA`.
- **Fix:** Every error of the file's open or read counts, except a lack of descriptors or memory.
- **Cost:** None.
- **Tests:** `TestEveryErrorOfAShardFileSchedulesItsRebuild`.
