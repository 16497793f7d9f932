# A deleted fork blocked every commit of its mount

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** The result of `commit --to-fork` was not acknowledged, and the fork was deleted. Each later commit was `not_found`.
- **Cause:** Nothing could acknowledge that error.
- **Fix:** For a commit to the mount's own workspace, its acknowledgement ends the outcome. A commit with another key does not ask the fork's cell.
  The first version also ended it for a repeat with `--to-fork`, whose next repeat [created the fork again](repeat-recreates-a-deleted-fork.md).
- **Cost:** None.
- **Test:** `TestDeletedForkOfAnUnreportedCommitFailsOneCommit`.
