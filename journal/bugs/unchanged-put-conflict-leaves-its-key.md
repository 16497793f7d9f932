# The conflict of an unchanged `put` left its request key unused

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A `put` of its base's content exited 3, and the same key with a newer base then committed (C13, C19).
- **Cause:** `checkUnchanged` found the conflict of the path or its atomic group, and did not send the key to storage.
- **Fix:** It has storage record the conflict with [`recordConflict`](reverted-replay-leaves-its-key-unused.md).
- **Not covered:** At format version 1 [the key stays unused](release-bugs-during-an-upgrade.md), as for every conflict that the executor finds.
- **Cost:** One more log entry for such a conflict with a key, or two if storage finds it only at the root.
- **Test:** `TestFiles/UnchangedPutRecordsItsConflict` in `test/nomount`.
