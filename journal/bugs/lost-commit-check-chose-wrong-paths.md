# The check for lost commits chose the wrong paths

- **Status:** fixed, except for [collected commits](collected-commit-is-reported-as-possibly-lost.md).
- **Found by:** an independent tester (a model), in [the fix for lost commits](lost-commit-was-reported-saved.md).

| symptom | cause | fix |
| --- | --- | --- |
| A path of a surviving merged commit conflicted beside a lost commit, and the advised `--ours` reverted another writer's lines. | A merged path did not record its commit. | `SavedPath.commit_generation` records it. |
| After a live rebase had updated a lost commit's path, `rebase` deleted the only copy. | The live rebase reset the path's generation. | It keeps `commit_generation`. |
| The surviving commits that a resumed mount inherits counted as lost. | The check used only the mount's own ID. | A checkpoint has the IDs of the original mounts. |
| The conflict of a lost `rm -r d` omitted a new upstream file in `d`, which `--ours .` deleted. | Lost paths became changes only with a choice. | They are changes unless `--theirs` covers them. |
| `drain --checkpoint` exited 0 although a mount had a lost commit's only copy. | It skipped an unchanged mount without the check. | It fails for that mount with `base_expired`. |

- **Cost:** A few bytes for each saved path. In a cluster that has recovered from a loss, `drain --checkpoint` needs storage for each mount that has committed.
- **Limits:** An earlier release recorded no `commit_generation`. A path that it merged conflicts beside any lost commit, and a path that it updated in a live rebase does not conflict.
- **Tests:** `TestLostCommitsAreDistinguishedFromSurvivingOnes` and `TestLostCommitConflictsAfterALiveRebase` in `test/backup`.
