# Commits were told that their mount was gone

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** With as many mounts as the executor admits, 70 to 630 of 1,520 concurrent commits were `not_found` or `internal`. Each repeat worked.
- **Cause:** Connections could take every descriptor, any error of `open` counted as a missing mount, and only `Mount` turned `EMFILE` into `busy`.
- **Fix:** Every call does so. The socket leaves connections in its backlog while under a quarter of the reserve is free.
- **Cost:** One `open` and `close` for each connection.
- **Test:** `TestLackOfDescriptorsIsRetryable`, and the tests of [failed system calls](rebase-loses-work-at-the-mount-limit.md).
