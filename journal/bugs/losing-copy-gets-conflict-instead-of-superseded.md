# The losing copy of a checkpoint got `conflict`

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Two copies merged at once, and the loser was advised a rebase, which was then `superseded`.
- **Cause:** The merge checked its copy group before it waited for the winner's reservation, and not before it reported a conflict.
- **Fix:** [One exit](../one-exit.md) checks the group for each conflict that the executor finds.
- **Cost:** One read for such a conflict, in a checkpointed mount.
- **Test:** `TestLosingCopyIsSupersededAlsoIfItsMergeConflicts`.
