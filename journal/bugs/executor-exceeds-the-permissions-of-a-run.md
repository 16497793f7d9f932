# A run made the root executor read, delete or follow what the run may not

**Found by** an independent tester (a model).

**Symptom.** On the copy backend, a run with `--owner` moved a directory that held root's private files into its mount. `commit` saved them, and `unmount` deleted them.
On both backends, `create --from MOUNT/output` and `mount WS MOUNT/deps` followed the run's symbolic links to any directory that the caller could use.

**Cause.** A rename needs no permission on what it moves, and the executor scanned and deleted a copy as root. Callers' paths were resolved before they were compared with the mounts.

**Fix.** `snapshot/foreign.go` checks each entry of another owner against the mount's owner, on the open descriptor. A copy is deleted with its owner's credentials, and what remains is kept.
A live rebase, which had the same fault, refuses to change such entries. `snapshot/pathwalk.go` resolves one name at a time, and refuses a link below a mount's root, which it knows by device and inode in any namespace.

The first version still deleted whatever the run had renamed to `.snapws-update-ID`. That directory now has a marker, and is emptied only through its descriptor.

It also left behind every directory that root had filled inside the copy. A foreign entry that the owner may read, and that is newer than the copy, is now deleted, since nothing tells it from one that was created in place.

**Cost.** Not measured. A copy with another owner is deleted before `unmount` returns. Files that its owner cannot read block the commit. A mount's path can no longer lead through a link in `/proc`.

**Not covered.** What is kept is only logged, and a purge does not know of it. Links inside another executor's mount, or below a bind mount of a copy's subdirectory.

**Tests.** `TestCopyHasOnlyThePermissionsOfItsOwner` and `TestLinkInsideAMountIsNotFollowed` in `test/isolation`.
