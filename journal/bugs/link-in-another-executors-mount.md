# An executor follows a run's symbolic link

- **Status:** fixed.
- **Found by:** the developer (a model) who fixed the related bug.
- **Symptom:** A run on one executor made `output` a link to a private directory. `create NEW --from MOUNT/output` through a second executor of that machine saved that directory (T4).
- **Cause:** An executor recognized only its own mounts.
- **Fix:** Each mount's root gets an empty extended attribute, which the walk of a path looks for before it follows a link (`snapshot/rootmark.go`). It is in the `security.` namespace, which a run cannot change
  and an unprivileged executor can read. Its name has the root's birth time, so `cp -a` neither marks a copy nor overwrites a mark. A lock on the root was rejected: it would end with its executor, and keep an overlay busy.
  A path through a bind mount of a subdirectory omits the root. The caller's mount table gives that bind mount's source, whose ancestors the executor checks through its own mounts of the file system (`snapshot/bindsource.go`).
  A run can remove the `user.` attribute that an executor without `CAP_SYS_ADMIN` sets, so a copy also has an empty file beside it (`snapshot/mountmark.go`).
  The mount table alone identifies a subdirectory of an overlay, or of a [run root](../run-root.md).
- **Cost:** One attribute for each mount, and one file for each copy. Each link that is followed takes a read of the caller's mount table, and below a bind mount one of the executor's.
- **Not covered:** A caller in a `chroot` below a mount's root, and a bind mount of a subdirectory of a copy that is outside a run root and that this executor cannot reach.
- **Tests:** `TestLinkInsideAnotherExecutorsMountIsNotFollowed`, and `bindlink_test.go`, in `test/isolation`.
