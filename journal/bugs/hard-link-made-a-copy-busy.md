# An unrelated run made a copy `busy` through a hard link

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A host file was hard-linked into a copy, and an unrelated run had it as standard input. `unmount` was `busy` (M23).
- **Cause:** f2178c2 took any mount that a process's namespace lacks for a detached one, which holds for every inherited descriptor. Its file handle then resolved to the link in the copy.
  A link whose path below the copy equals the file's host path matched too.
- **Fix:** A mount counts as detached only if no visible namespace lists it.
- **Cost:** Up to one map lookup for each namespace and descriptor. It was not measured.
- **Not covered:** Such a file still makes the copy `busy` while it is open through a mount that no visible namespace lists. So does a shared writable mapping, if the two paths are equal.
- **Test:** `TestUserOfAnExternalHardLinkDoesNotKeepCopyBusy` in `internal/executor/snapshot/backends`.
