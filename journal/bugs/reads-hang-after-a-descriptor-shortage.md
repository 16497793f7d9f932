# Reads hung for good after a shortage of descriptors

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Clients held as many connections as `RLIMIT_NOFILE` for 10 s. Readers of incomplete mounts then waited for good, or got `EIO`.
- **Cause:** The executor took a truncated descriptor of an event for the loss of the device server, closed the session, and could not reconnect.
- **Fix:** It drops that event, which is repeated. Connections [no longer take the last descriptors](commits-fail-at-the-mount-limit.md).
- **Cost:** None.
- **Test:** `TestSessionSurvivesTruncatedDescriptors`.
