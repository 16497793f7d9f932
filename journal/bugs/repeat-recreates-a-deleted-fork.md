# After a loss, a repeated commit creates a deleted fork again

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](repeat-reported-a-lost-commit.md).
- **Trigger:** `commit --to-fork` without a request ID exits 76 and is applied. The fork survives `declare-lost`, and is then deleted or purged. The repeat creates it again.
- **Cause:** The stored outcome identifies the fork only by its name, and a free name counts as a lost fork.
- **Why it stayed open:** It needs the fork's ID in the stored outcome, and a record of its deletion. That was not tried.

## Closed

The outcome has [the fork's ID](../lost-history.md#forks), and the repeat is `not_found`. `TestRepeatDoesNotReportALostOutcome` in `test/backup`.
