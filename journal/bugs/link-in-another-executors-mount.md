# An executor follows a run's symbolic link

- **Status:** fixed for a path that leads through a mount's root. Open for a bind mount of a subdirectory.
- **Found by:** the developer (a model) who fixed the related bug.
- **Symptom:** A run on one executor made `output` a link to a private directory. `create NEW --from MOUNT/output` through a second executor of that machine saved that directory (T4).
- **Cause:** An executor recognized only its own mounts.
- **Fix:** Each mount's root gets an empty extended attribute, which the walk of a path looks for before it follows a link (`snapshot/rootmark.go`). It is in the `security.` namespace, which a run cannot change
  and an unprivileged executor can read. Its name has the root's birth time, so `cp -a` neither marks a copy nor overwrites a mark. A lock on the root was rejected: it would end with its executor, and keep an overlay busy.
- **Cost:** One attribute for each mount, which `getfattr -m -` shows, and two reads for each ancestor of a link. Not measured.
- **Not covered:** A bind mount of a subdirectory, of a copy or of another executor's overlay: the path does not lead through the root. It would take the caller's mount table and a second mount of that file system.
  A mount of an earlier release until its rebase, and a copy on a file system without extended attributes. An executor without `CAP_SYS_ADMIN` sets a `user.` attribute, which the run can remove or make unreadable.
- **Tests:** `TestLinkInsideAnotherExecutorsMountIsNotFollowed` in `test/isolation`. `TestImportFollowsALinkInABindMountOfASubdirectory` in `test/knownbugs` shows the open case, as an expected failure.
