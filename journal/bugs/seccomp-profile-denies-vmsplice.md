# An on-demand mount hangs under Podman's seccomp profile

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Trigger:** The device server runs under a seccomp profile that denies `vmsplice`, as [the documented container](../../docs/containers.md#podman) does, and a `--lazy` mount is cold.
  It was seen with the default profile of Podman 4.3, loaded with libseccomp. Podman itself was not run.
- **Symptom:** The mount exits 76 at its timeout, and so do later mounts of that workspace, also with `--complete`. The server logs "the kernel refused a reply" with `EPERM`. Nothing is lost.
  Until then, mounts without `--lazy` work, because an external server makes them complete. By the code, those hang too if the executor starts the server under that profile, unless it has `--complete-mounts`.
- **Cause:** `messagePipe.sendReply` put each reply into its pipe with `vmsplice`, so not even the reply to `FUSE_INIT` was sent. `CheckSupport` does not probe that call. The server worked there before it used the pipe.
- **Fix:** The server always uses `write` on the pipe. A kill during that call sends nothing, so it still leaves the request to the standby.
- **Cost:** One more copy of each reply. With chunk redirects, only misses get one.
- **Related:** That profile also lacks `cachestat`. By the code, the executor's probe of [chunk redirects](../chunk-redirects.md) then fails, which turns them off.
- **Test:** `TestLargestReplyIsSentIfSeccompDeniesVmsplice` in `internal/executor/device`.
