# A resumed mount could not merge after a live rebase

- **Found by** an independent tester (a model).
- **Symptom.** After `rebase --live`, an append and a checkpoint, the resumed mount's merge exited 3 once the rebased generation was collected. The original merged.
- **Cause.** That generation has the common ancestors. The original keeps it in its cache, and the checkpoint pinned only the first base and the mount's commits.
- **Fix.** The checkpoint, and each mount that resumes it, pins it too.
- **Cost.** One more retained generation for each such checkpoint.
- **Not covered.** A live rebase pins nothing, so a checkpoint that is made after that generation was collected still lacks the ancestors.
- **Test.** `TestResumedMountHasTheAncestorOfALiveRebase`.
