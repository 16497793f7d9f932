# `commit --to-fork` uploaded what the mount had committed

- **Found by** an independent tester (a model).
- **Symptom.** After a commit of 20 MB, `commit --to-fork` uploaded all of it again.
- **Cause.** It reused only the content of the mount's base.
- **Fix.** It references the packs of the paths that the mount saved verbatim, unless those would fit one log entry.
- **Cost** (not measured). One lookup in storage, and the two workspaces share those packs.
- **Test.** `TestCommitToForkUploadsNothingThatTheMountCommitted`.
