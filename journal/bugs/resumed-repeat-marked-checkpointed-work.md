# After a plain rebase, a resumed repeat dropped or refused checkpointed work

- **Found by** an independent tester (a model).
- **Symptom.** A mount committed with a key, rebased without `--live`, worked on and made a checkpoint. The resumed run repeated that key. It then skipped a checkpointed empty directory and exited 0, or refused a checkpointed file as `already_exists` (CP4).
- **Cause.** The rebase reset `last_generation`, so the key's commit counted as another mount's. A change counted as checkpointed only if it had a change set, which a directory lacks.
- **Fix.** A plain rebase keeps the generation of the mount's last commit, and the digests of its resumed changes. A checkpoint also has the digests of its directory changes, so a resumed mount does not skip them after the replay of any key, [unless the head has them](checkpointed-directory-failed-a-resumed-run.md).
- **Cost.** One more synced write in the plain rebase of a mount that has committed. A checkpoint has a saved path for each changed directory. Neither was measured.
- **Not covered,** from reading the code: rebases and checkpoints that an earlier release made.
- **Test.** `TestResumedRepeatKeepsCheckpointedChanges` in `test/writeback`. Five of its six cases fail without the fix.

## Closed

A live rebase updates the digest of a resumed change, as a plain one does. `TestResumedRepeatKeepsACheckpointedChangeAfterALiveMerge` in `test/writeback`.
