# A rebase after a lost commit conflicts on the wrong paths

- **Status:** open.
- **Found by:** an independent tester (a model), in [the fix for lost commits](lost-commit-was-reported-saved.md).

| symptom | cause | proposed fix |
| --- | --- | --- |
| After a live rebase has updated a lost commit's path, `rebase` deletes the only copy. | The live rebase resets the path's generation. | Store the generation of each saved path's last commit. |
| A path of a surviving merged commit conflicts beside a lost commit, and `--ours` reverts another writer's lines. | A merged path does not record its commit. | The same. |
| The surviving commits that a resumed mount inherits count as lost. | The check uses only the mount's own ID. | Store the original mounts' IDs in a checkpoint. |
| The conflict of a lost `rm -r d` omits a new upstream file in `d`, which `--ours .` deletes. | Lost paths become changes only with a choice. | Revert them unless `--theirs` covers them. |

- **Mitigation:** The conflict says that the executor cannot tell, and to compare both versions. The proposed fixes are untested.
- **Tests:** `TestLostCommitsAreDistinguishedFromSurvivingOnes` and `TestLostCommitConflictsAfterALiveRebase` in `test/backup`, as expected failures.
