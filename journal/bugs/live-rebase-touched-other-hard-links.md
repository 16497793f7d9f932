# A live rebase changed the time of a file's other hard links

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** A run built `output`, ran `ln output published`, and committed. Another commit changed the input and touched `published`. After `rebase --live`, the stale `output` had the new time too, and `status` listed it as `touched` (LR1, G15).
- **Cause:** A change of the time alone was applied to the inode in place.
- **Fix:** If the names of one inode must get different times, each name that changes and has the head's content is replaced, as for a change of its mode.
- **Cost:** That name is no longer a link, and the rebase is `busy` while the file is open.
- **Not covered:** A file with uncommitted content keeps its links when the rebase advances its time. That time stays below those of the incoming sources.
- **Test:** `IncomingTimeChangesOnlyOneHardLink` and `IncomingTimeOfEveryHardLinkKeepsThem` of `TestLiveRebase` in `test/longrun`.
