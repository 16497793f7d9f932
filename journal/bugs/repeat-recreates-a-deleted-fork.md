# After a loss, a repeated commit creates a deleted fork again

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](repeat-reported-a-lost-commit.md).
- **Trigger:** `commit --to-fork` without a request ID exits 76 and is applied. The fork survives `declare-lost`, and is then deleted or purged. The repeat creates it again.
- **Cause:** The stored outcome identifies the fork only by its name, and a free name counts as a lost fork.
- **Why no fix:** It needs the fork's ID in the stored outcome, and a record of its deletion. That was not tried.
- **Test:** `TestRepeatRecreatesADeletedForkAfterALoss` in `test/backup`, as an expected failure.
