# A command outlasts `--timeout` or SIGTERM

- **Status:** partly fixed.
- **Found by:** an independent tester (a model).
- **Fixed:** `export`, `cat`, `diff --patch` and `watch` ignored `--timeout` and SIGTERM while their reader was stalled. They now leave the blocked write behind after 1 s
  (`TestExportEndsOnSIGTERMWhileItsReaderIsStalled`). `run` sent no signal to a child that `hidepid` hides, and now also reads its threads' lists of children (`unprivileged.txtar`).
  A `--lazy` run did not end while its executor was paused. That ended with the FUSE layer, because a read through the device server can be killed
  (`TestSignalEndsALazyRunWhileItsExecutorIsPaused`).
  `run` waited for, and killed, a daemon that its caller had started before `exec`. If it has children at its start, it now repeats itself in a child, which is the subreaper (`run-signals.txtar`).
- **Cost:** One more process for such a run. Not measured.
- **Open:** With silent storage, a commit that has data to upload ends after 26 s, not 20. `ls`, and a command with `2>&1`, still block on a stalled pipe.
  A paused executor adds 5 s to `mount` and 10 s to `run` (`TestMountOutlastsItsTimeoutWhileTheExecutorIsPaused`, an expected failure).
- **Suggested fix:** Give each call one outage deadline, bound the writes of results and errors, and keep a part of `--timeout` for the clean-up.
