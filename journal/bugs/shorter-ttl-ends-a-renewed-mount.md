# A shorter TTL ended a mount whose owner was renewing it

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After `mount.renew(ttl=3)` inside a Python `with` block, the mount expired, and the block ended without an error (CP11).
- **Cause:** The renewals kept the interval of the first TTL. Go's had the same fault, and any process can change a TTL.
- **Fix:** Each renewal sets the next interval from its reply. A mount does not expire while its owner holds
  [the lock on its parent](cleanup-unmounts-a-run-without-a-ttl.md).
- **Cost:** A mount without a TTL is renewed once a minute too.
- **Test:** `TestRunLifetime` in `test/writeback`, and `test_live_block_keeps_its_mount`.
