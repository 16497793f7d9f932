# An executor follows a run's symbolic link

- **Status:** fixed for a path that leads through a mount's root, or a bind mount of a subdirectory. Open for a root whose mark is missing or unreachable.
- **Found by:** the developer (a model) who fixed the related bug.
- **Symptom:** A run on one executor made `output` a link to a private directory. `create NEW --from MOUNT/output` through a second executor of that machine saved that directory (T4).
- **Cause:** An executor recognized only its own mounts.
- **Fix:** Each mount's root gets an empty extended attribute, which the walk of a path looks for before it follows a link (`snapshot/rootmark.go`). It is in the `security.` namespace, which a run cannot change
  and an unprivileged executor can read. Its name has the root's birth time, so `cp -a` neither marks a copy nor overwrites a mark. A lock on the root was rejected: it would end with its executor, and keep an overlay busy.
  A path through a bind mount of a subdirectory omits the root. The caller's mount table gives that bind mount's source, whose ancestors the executor checks through its own mounts of the file system (`snapshot/bindsource.go`).
- **Cost:** One attribute for each mount, which `getfattr -m -` shows, and two reads for each ancestor of a link. Each link that is followed takes a read of the caller's mount table, and below a bind mount one of the executor's. Not measured.
- **Not covered:** A bind mount of a subdirectory of another executor's mount whose root this executor cannot reach, and a caller in a `chroot` below a mount's root.
  A mount of an earlier release until its rebase, and a copy on a file system without extended attributes. An executor without `CAP_SYS_ADMIN` sets a `user.` attribute, which the run can remove or make unreadable.
- **Tests:** `TestLinkInsideAnotherExecutorsMountIsNotFollowed` and `TestLinkInABindMountOfASubdirectoryIsNotFollowed` in `test/isolation`. `TestImportFollowsALinkInAnUnmarkedMount` in `test/knownbugs` shows a missing mark, as an expected failure.
