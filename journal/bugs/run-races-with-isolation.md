# A run reaches another run's mount or socket

- **Status:** fixed for every path that snapws chooses, by the [run root](../run-root.md) (`TestRunCannotReachLaterRunsOfAnotherExecutor`), and for a second executor, by a registry of guards (`TestRunCannotReachLaterPathsOfASecondExecutor`). Open for a path that a caller chooses outside the root.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** Both have one user, and the first opens the new path before it is hidden, or has made a mount namespace of its own. A copy that an unrelated executor made before the run started is not hidden either. Also, files that a run creates beside a hidden socket in `/tmp` vanish with it.
- **Cause:** A helper inside the run covers each later path, and the run can be faster or stop it (Z3).
- **The registry:** each isolated run adds a symbolic link under its owner and its run root. An executor lists only the other roots of the new path's owner, so a default run reads two directories that hold no entry per run.
  A request carries the path's device and inode numbers, because the path can name another file in a containerized executor.
- **Why no further fix:** Callers choose the paths of mounts and sockets, so no directory that is hidden from the start can hold them all, and no permission separates the processes of one user.
  Creating the path in a directory of root, covering it there and renaming it would end the race for privileged executors. It was not built, because no order of steps suffices: a cover is a mount,
  and a command that has made its own mount namespace, as sandboxes do, receives no later mount. The test below shows that with the cover in place.
  Only a root file system from an allowlist ends this ([run-isolation.md](../run-isolation.md#options)), and runs need their user's tools and directories.
- **Test:** `TestSandboxInARunReadsALaterCopy` in `test/knownbugs`, as an expected failure. It shows the case that needs no race.

## Review

A model that did not write the code checked the argument. **It holds for a portable executor.** Landlock also binds a nested namespace, but it only allows whole subtrees, so it is the same allowlist, and it forbids the mounts that sandboxes make.
A BPF security module could deny single inodes. It needs root and a boot option, and was not tried.
