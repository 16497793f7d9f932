# A paused device server stalls complete mounts

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Symptom:** The device server got SIGSTOP while a `--lazy` mount was incomplete. A complete mount of that workspace, which needs no server, then waited until its timeout.
- **Cause:** A download reports each written range to the server with a blocking send, and stops once the socket's buffer is full.
- **Suggested fix:** Queue and merge the reports in the executor. That was not tried. A timeout on the send was rejected: it would leave the lazy mounts unable to commit.
- **Test:** `TestPausedDeviceServerStallsACompleteMount` in `test/ondemand`, as an expected failure.
