# The executor missed a client's record in two cases

- **Status:** fixed.
- **Found by:** an independent tester (a model) for `mounts`, and a reading of the code for the fork target.
- **Symptom:** A commit with a key or a precondition exited 76 and was not applied. `commit --to-fork`, or one with over 3 KiB of preconditions, then exited 76 before the executor stored it. The next plain commit saved to the workspace under the first one's conditions (C27).
  A repeat of such preconditions dropped another request's known ones, and passed after a rebase. Also, `mounts` showed no `problem` for a request or result that only a record named (C3).
- **Cause:** `AdoptRequest` took an empty record for that of any open request with conditions. `AnswerCommit` skipped every check of a request with unknown conditions. `mounts` read only cached statuses.
- **Fix:** An empty record stands for the open request only if their acknowledgement IDs are equal. `completeConditions` adds a repeat's preconditions to the known ones, and the usual checks follow. `mounts` adopts the records of each mount that no call is using.
- **Not covered:** A mount that a call is using is listed with its status from before that call.
- **Cost:** `mounts` makes one `listxattr` for each mount, and waits up to 5 s for a mount whose path is on a stalled file system. A plain commit after an unstored repeat of over 3 KiB of preconditions is refused once, although the first call was stored.
- **Test:** `TestPlainCommitAfterAnUnstoredRequest` and `TestMountListShowsRecordedRequests` in `test/writeback`.
