# `unmount` and `rebase` are `busy` because of an unrelated run

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** `mount WS /workspace`, start `run OTHER --at /workspace -- sleep 60`, and `unmount /workspace`: exit 75 (M23).
- **Cause:** The mount's directory is the run's mount point, and `run` holds it open.
- **Why no fix:** The refusal protects the run. An unmount removes or renames that directory, and the run would then [lose its snapshot](run-reaches-a-replaced-path.md).
- **Test:** `TestRunAtAMountsPathMakesThatMountBusy` in `test/knownbugs`, as an expected failure.
