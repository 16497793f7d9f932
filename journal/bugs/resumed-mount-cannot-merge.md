# A resumed mount could not merge after a live rebase

- **Found by** an independent tester (a model).
- **Symptom.** After `rebase --live`, an append and a checkpoint, the resumed mount's merge exited 3 once the rebased generation was collected. The original merged.
- **Cause.** That generation has the common ancestors. The original keeps it in its cache, and the checkpoint pinned only the first base and the mount's commits.
- **Fix.** The checkpoint, and each mount that resumes it, pins it too.
- **Cost.** One more retained generation for each such checkpoint.
- **Second fix.** A live rebase pins nothing, so a checkpoint that was made after that generation was collected still lacked the ancestors.
  It now stores the files that live rebases brought in, and the resumed mount keeps them in its mount store.
- **Its cost.** One more read for a checkpoint after a live rebase, and up to 64 MiB of content once the generation is collected. Not measured.
- **Not covered.** Ancestors beyond those 64 MiB, of which changed files come first, and a generation that is collected while the checkpoint is uploaded. Their merges conflict.
- **Tests.** `TestResumedMountHasTheAncestorOfALiveRebase` and `TestCheckpointStoresTheAncestorsOfACollectedRebase`.
