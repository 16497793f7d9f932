# The executor misses a client's record in two cases

- **Status:** open. No fix was attempted.
- **Found by:** an independent tester (a model) for `mounts`, and a reading of the code for the fork target.
- **Symptom:** A commit with a key or a precondition exits 76 and is not applied. `commit --to-fork` then exits 76 before the executor stores it. The next plain commit saves to the workspace under the first one's conditions, and is not refused (C27).
  By the code, over 3 KiB of other preconditions are lost in the same way. Also, `mounts` shows no `problem` for a revoked acknowledgement until another call on the mount has adopted the record (C3).
- **Cause:** `AdoptRequest` takes an empty record for that of an open request with conditions. `mounts` reads each mount's cached status without its lock, and so adopts no records.
- **Possible fix:** Compare the acknowledgement IDs of the empty record and the open request. `AnswerCommit` must then keep the known conditions of a request that also has unknown ones.
- **Test:** `TestRequestRecordIsMissed` in `test/writeback`, as expected failures.
