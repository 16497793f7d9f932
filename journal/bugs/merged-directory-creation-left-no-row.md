# A merged creation of a directory left no trace

- **Found by** two independent testers (models).
- **Symptom.** Two mounts created `queue/` and committed. Either could then delete it with exit 0, and `--require-head` and `--require-unchanged queue` missed the second commit.
- **Cause.** The second creation wrote no row and no summary. Its mount's base of the path also moved past the first creation, which it had never seen.
- **Fix.** At format version 2 it writes a row with `is_merged_creation`. The first mount conflicts with that row, and the second with the row's `other_generation`, until they rebase.
  The executor is unchanged: a list of merged directories in the result would have had no bound.
- **Cost.** Deleting a directory, or changing its mode, now conflicts if another run created it too.
- **Tests.** "a merged creation of a directory is a change" in `testdata/scripts/conflicts.txt`, and `TestDirectCommitAfterEachBatchOfAStageMatchesTheModel`.
