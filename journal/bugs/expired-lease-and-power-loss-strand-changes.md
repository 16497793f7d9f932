# The changes of a mount whose base was lost were out of reach

- **Status:** open. The files can be read, and no command saves them.
- **Found by:** a tester, which is a model.
- **Symptom:** A power loss dropped the cached base, and the executor stayed down until storage had collected it. Every command was `base_expired`, and named a directory without the files.
- **Cause:** Recovery mounts nothing without the base, and the upper directory is in the pool, which is in no mount table.
- **Fix:** The executor attaches the upper directory read-only in the mount's private directory, and the error names it. No command saves it yet: the operator copies the files to a new mount.
  Syncing each manifest before a mount returns would add a sync to most warm runs, and would not cover a deleted cache.
- **Cost:** None.
- **Test:** `TestChangesOfAMountWhoseBaseIsLostAreReadable`, in which the refusal of `commit --to-fork` is an expected failure.
