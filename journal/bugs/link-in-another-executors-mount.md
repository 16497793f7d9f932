# An executor follows a run's symbolic link

- **Status:** open.
- **Found by:** the developer (a model) who fixed the related bug.
- **Trigger:** A run on one executor makes `output` a link to a private directory. `create NEW --from MOUNT/output` through a second executor of that machine saves that directory (T4).
- **Cause:** An executor recognizes only its own mounts.
- **Suggested fix:** Mark each mount's root, so that any executor recognizes it.
- **Test:** `TestImportFollowsALinkInAnotherExecutorsMount` in `test/knownbugs`, as an expected failure.
