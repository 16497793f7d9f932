# The changes of a mount whose base was lost were out of reach

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A power loss dropped the cached base, and the executor stayed down until storage had collected it. Every command was `base_expired`, and named a directory without the files.
- **Cause:** Recovery mounts nothing without the base, and the upper directory is in the pool, which is in no mount table.
- **Fix:** The executor attaches the upper directory read-only in the mount's private directory, and the error names it. `commit --to-fork NAME --accept-torn-files` saves it, under the workspace's exclude rules.
  A plain copy of that directory would have zeros in place of each file that the run only moved, whose data was in the base. The commit lists those as skipped. Of a copy it saves everything.
  It needs the flag, because no recovery has checked the mount, and an overlay's fork lacks the base's files.
  Syncing each manifest before a mount returns would add a sync to most warm runs, and would not cover a deleted cache.
- **Cost:** None.
- **Test:** `TestChangesOfAMountWhoseBaseIsLostAreSaved`.
