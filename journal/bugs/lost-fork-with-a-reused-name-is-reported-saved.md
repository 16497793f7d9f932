# A lost fork whose name was used again is reported as saved

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](repeat-reported-a-lost-commit.md).
- **Symptom:** `commit --to-fork NAME` without a request ID is applied, and its caller gets no result. Storage loses the fork, and another workspace gets its name. The repeat exits 0 (V3).
- **Cause:** The stored outcome identifies the fork only by its name.
- **Why it stayed open:** It needs the fork's ID in the stored outcome. That was not tried.

## Closed

The outcome has [the fork's ID](../lost-history.md#forks), and the repeat is `not_found`. `TestRepeatDoesNotReportALostOutcome` in `test/backup`.
