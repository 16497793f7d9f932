# A run reaches another run's mount or socket

- **Status:** open.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** Both have one user, and the first opens the new path before it is hidden, or a second executor of the machine makes it. Also, files that a run creates beside a hidden socket in `/tmp` vanish with it.
- **Cause:** A helper inside the run covers each later path, and the run can be faster or stop it (Z3).
- **Why no fix:** Callers choose the paths of mounts and sockets, so no directory that is hidden from the start can hold them all, and no permission separates the processes of one user.
  Only a root file system from an allowlist ends the race ([run-isolation.md](../run-isolation.md#options)). A machine-wide list of guards would let a second executor ask for covers too, with the same race. Neither was tried.
- **Test:** `TestRunReadsALaterCopyOfASecondExecutor` in `test/knownbugs`, as an expected failure. It shows the case that needs no race.
