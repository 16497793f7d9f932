# A resumed repeat committed part of a replay, and deleted a saved file

- **Found by** an independent tester (a model). Most cases were a regression of [an earlier fix](resumed-repeat-marked-checkpointed-work.md).
- **Symptom.** A mount committed with a key, rebased without `--live` and made a checkpoint. The resumed run executed `mv report old; mkdir report; mv old report/v1` and repeated the key. It skipped `report/v1`, committed the empty directory over the file, and exited 0 (P1, C13).
- **Cause.** A repeat of the mount's own commit marked no change of a directory as replayed, although the files in it were skippable.
- **Fix.** After a plain rebase, the repeat marks each change made since the resume. None is skippable if a checkpointed change deletes or overwrites a file, whose content may have moved. Without a rebase, the repeat also marks a directory that replaces a file.
- **Cost.** With such a checkpointed change, `skip` also refuses replayed changes that are unrelated to it.
- **Test.** `TestResumedRepeatCommitsNoPartOfAReplay` in `test/writeback`. Each of its five cases fails without the fix.
