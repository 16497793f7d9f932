# An on-demand mount hangs under Podman's seccomp profile

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** The device server runs under a seccomp profile that denies `vmsplice`, as [the documented container](../../docs/containers.md#podman) does, and a `--lazy` mount is cold.
  It was seen with the default profile of Podman 4.3, loaded with libseccomp. Podman itself was not run.
- **Symptom:** The mount exits 76 at its timeout, and so do later mounts of that workspace, also with `--complete`. The server logs "the kernel refused a reply" with `EPERM`. Nothing is lost.
  Until then, mounts without `--lazy` work, because an external server makes them complete. By the code, those hang too if the executor starts the server under that profile, unless it has `--complete-mounts`.
- **Cause:** `messagePipe.sendReply` puts each reply into its pipe with `vmsplice`, so not even the reply to `FUSE_INIT` is sent. `CheckSupport` does not probe that call. The server worked there before it used the pipe.
- **Proposed fix:** Use `write` on the pipe after `EPERM` or `ENOSYS`. That costs a copy, and a kill still leaves the request to the standby.
- **Related:** That profile also lacks `cachestat`. By the code, the executor's probe of [chunk redirects](../chunk-redirects.md) then fails, which turns them off.
- **Test:** `TestReplyFailsIfSeccompDeniesVmsplice` in `internal/executor/device`, an expected failure.
