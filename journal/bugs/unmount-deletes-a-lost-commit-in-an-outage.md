# During an outage, `unmount` deletes the only copy of a lost commit

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](lost-commit-was-reported-saved.md).
- **Trigger:** `declare-lost` or a restore loses an overlay mount's commit, and its executor has had no response from the recovered cluster since it started. The commit counts as saved, so `unmount` needs no `--discard`.
- **Cause:** The executor checks for lost commits only after a response has reported a loss, and keeps that fact only in memory (V3).
- **Why it stayed open:** An executor without a response cannot tell a loss from an ordinary outage. Asking storage each time would refuse every `unmount` of a mount that has committed during any outage. That was not tried.

## Closed

An unmount that storage does not confirm [retains the files](../lost-history.md#unmount). `TestUnmountKeepsALostCommitBeforeStorageResponds` in `test/backup`.
