# A device server at its limit of descriptors fails other mounts' reads

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A mount of a second workspace met the server's `RLIMIT_NOFILE`. An earlier mount then stayed incomplete. Without chunk redirects, 60 to 154 of its 6,000 files gave `EIO`, and its commit `base_read_failed`.
- **Cause:** The kernel dropped the descriptors of a request, and the server closed the connection, with the reports of written chunks that followed. The executor does not repeat those.
- **Fix:** The server rejects only that request, and the mount is `busy`. It does so from three quarters of its limit on, so that it can still accept an executor, start a standby and record a failure.
- **Test:** `TestServerAtItsDescriptorLimitRejectsOnlyNewFiles` in `internal/executor/device`.
