# A run reaches another run's mount or socket

- **Status:** open.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** Both have one user, and the first opens the new path before it is hidden, or a second executor of the machine makes it. Also, files that a run creates beside a hidden socket in `/tmp` vanish with it.
- **Cause:** A helper inside the run covers each later path, and the run can be faster or stop it (Z3).
- **Suggested fix:** Create all mounts and sockets below one directory that is hidden from the start.
- **Test:** `TestRunReadsALaterCopyOfASecondExecutor` in `test/knownbugs`, as an expected failure. It shows the case that needs no race.
