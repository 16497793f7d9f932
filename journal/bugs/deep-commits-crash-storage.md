# Commits in deep directories crashed or stalled every storage node

- **Found by** two independent testers (models).
- **Symptom.** 24 commits of 64 empty files, each 2,000 directories deep, ended in `pebble: batch too large`, again at every start. 1,000 files at a depth of 240 stalled all workspaces for 3 s.
- **Cause.** A change writes one summary for each ancestor, under its whole path, and nothing bounded the ancestors of a log entry. A Pebble batch took up to 128 entries, whatever they wrote.
- **Fix.** A Pebble batch ends once it has 16 MiB, which also lets a crashed cluster start. A log entry has at most 8,192 ancestors with 8 MiB of paths: executors split their deltas, a fork
  ends its step, and the leader refuses an entry with over 65,536 or 16 MiB. That check is the leader's and not apply's, so it also holds at format version 1. One scan of collection lists at most 256 MiB of keys.
  The leader has at most four such entries, or steps of staged commits, of one workspace in progress, so that other workspaces wait for few of them.
- **Failed attempt.** The leader first refused at the executors' bound, which an executor of the release reaches with 1,000 files in separate trees of depth 9.
- **Summary keys.** Those of one path grew with the square of its depth, to 4 MB.
  A workspace that is created at format version 2 keys the summary of a directory above 128 bytes by its hash. Older workspaces keep their keys.
- **Cost** (not measured apart from the executors' scans, which take minutes for those commits on a loaded machine). Such a commit is staged.
  An executor of the release gets `limit_exceeded` beyond the leader's bound, and keeps its changes.
- **Tests.** `TestSummariesOfADeepPathAreSmallAndAreCollected`, `TestCommitWithManyAncestorsIsSaved`,
  `TestApplyBatchIsBoundedByItsWrites`, `TestBatchEndsAtItsAncestors`, `TestLeaderRefusesOnlyExcessiveAncestors`, `TestLargeCommitsOfAWorkspaceWaitForEachOther`, `TestForkOfDeepChangesDoesBoundedWorkPerEntry`.
