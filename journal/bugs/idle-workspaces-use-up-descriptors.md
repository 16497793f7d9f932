# Workspaces without a mount used up the descriptors

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** At a limit of 4,096 open files, half of the runs over 4,000 small workspaces were `busy`, with four mounts open.
- **Cause:** Only memory bounded the loaded workspaces, and a fixed count the cached layers.
- **Fix:** Both are also bounded by a share of `RLIMIT_NOFILE`.
- **Cost:** Below a limit of 65,536, fewer workspaces keep their layers.
- **Test:** `TestIdleWorkspacesStayWithinTheirShareOfDescriptors`.
