# `unmount` and `rebase` are `busy` because of an unrelated run

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** `mount WS /workspace`, start `run OTHER --at /workspace -- sleep 60`, and `unmount /workspace`: exit 75 (M23).
- **Cause:** The run's process counts as a user of the mount that its snapshot covers.
- **Suggested fix:** Compare a process's files by device, not by path.
- **Test:** `TestRunAtAMountsPathMakesThatMountBusy` in `test/knownbugs`, as an expected failure.
