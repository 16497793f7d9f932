# A command outlasts `--timeout` or SIGTERM

- **Status:** fixed for the command line, and open for the libraries.
- **Found by:** an independent tester (a model).
- **Fixed:** `export`, `cat`, `diff --patch` and `watch` ignored `--timeout` and SIGTERM while their reader was stalled. They now leave the blocked write behind after 1 s
  (`TestExportEndsOnSIGTERMWhileItsReaderIsStalled`). `run` sent no signal to a child that `hidepid` hides, and now also reads its threads' lists of children (`unprivileged.txtar`).
  A `--lazy` run did not end while its executor was paused. That ended with the FUSE layer, because a read through the device server can be killed
  (`TestSignalEndsALazyRunWhileItsExecutorIsPaused`).
  `run` waited for, and killed, a daemon that its caller had started before `exec`. If it has children at its start, it now repeats itself in a child, which is the subreaper (`run-signals.txtar`).
- **Fixed later:**
  - `ls`, and any command with `2>&1`, blocked on a stalled pipe. Every result and error now goes through a writer that gives up 1 s after `--timeout` or a signal (`TestCommandEndsWhileBothOutputsAreBlocked`).
  - A paused executor added 5 s to `mount` and 10 s to `run`, for their clean-up. They now probe it from 2 s before the deadline, and only send the clean-up to one that has been
    silent that long (`TestCleanupDoesNotWaitForAPausedExecutor`). That adds at most 0.6 s to a timeout of over 2 s. Python probes after its timeout, which adds 2 s.
  - An executor that paused between its reply and the acknowledgement added 5 s to `commit`. The acknowledgement now probes it too, and ends about 2 s after its first probe (the same test).
  - With silent storage, a commit that had data to upload ended after 26 s. An upload now starts no attempt that would end after 20 s (`TestUploadStartsNoAttemptThatWouldOutlastItsRetryTimeout`).
  - `commit --timeout 500ms` still took 2.3 s, and `run --timeout 100ms` 4.2 s. A stall took 2 s to detect, and an executor that answered probes got 5 s for each call.
    After a deadline, all clean-up calls now share 1 s, and each later one gets 0.2 s to be sent (`TestCleanupCallsShareOneGracePeriod`, `test_timeout_bounds_the_acknowledgement`). That commit now takes 1.5 s.
    That limit [kept unchanged mounts](late-refusal-keeps-an-unchanged-mount.md), so in Go an executor that answers probes now gets 5 s for all calls.
  - A resumed executor kept the mounts of runs that had left their unmounts in its socket, because Connect does not call the handler for a caller that has gone, and a discarding unmount ended with its caller.
    It now completes `CancelMount`, the acknowledgement of a result, and a run's `Unmount` (`TestResumedExecutorCompletesTheCleanupOfRuns`).
  - A stalled import [kept a stopped executor](stalled-import-kept-a-stopped-executor.md).
- **Cost:** One more process for a run that has children at its start. A result that a slow reader has not taken by the timeout is cut off.
  A clean-up that exceeds its limit after the deadline gives exit 76 in place of 75, or a `kept_path` that the executor then removes. An executor of an earlier release can keep that mount. Not measured.
- **Fixed last:** The clean-up followed the deadline, as did the 5 s between a run's SIGTERM and SIGKILL. [Both now fit into `--timeout`](../cleanup-within-the-timeout.md) (`TestCleanupEndsWithinTheTimeoutOfACommand`).
- **Open:** The clean-up of a library call still follows its deadline, as does that of `backup create` and `dev up`. `TestCleanupOutlastsTheDeadline` in `test/knownbugs` shows the first, as an expected failure.
