# A paused device server stalled complete mounts

- **Found by:** an independent tester (a model).
- **Symptom:** The device server got SIGSTOP while a `--lazy` mount was incomplete. A complete mount of that workspace, which needs no server, then waited until its timeout.
- **Cause:** A download reported each written range to the server with a blocking send, and stopped once the socket's buffer was full.
- **Fix:** Requests pass through a queue in the executor. A sender waits until its request is in the socket, as before, but after 1 s no sender waits until the queue is empty again.
  An executor can now die with a complete segment that the server takes for incomplete. Its successor recognizes that segment by its modification time or its link, and reports it.
- **Rejected on paper:** A timeout on the send would leave the lazy mounts unable to commit. A larger socket buffer needs `CAP_NET_ADMIN`.
- **Cost:** One goroutine switch for each report; not measured. If the executor dies while the server is paused, the unreported chunks of segments that are still incomplete are fetched again.
- **Not covered:** A second `--lazy` mount that starts during the pause waits for the server while it holds a segment's locks, so it can delay a download of that workspace.
  An executor cannot start during the pause, because it needs the server's list of segments.
- **Test:** `TestPausedDeviceServerStallsNoCompleteMount` in `test/ondemand`.
