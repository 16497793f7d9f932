# A mount that a run had reported as kept expired

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A run ended while its executor was down, and reported `kept_path`. After the restart the mount expired, and with `--on-expiry discard` its work was lost (CP11).
- **Cause:** The call that removes the TTL had failed, silently.
- **Fix:** The client then records the removal [at the mount's root](plain-commit-after-an-unstored-request.md), where an expiry looks first. `mounts` shows the old TTL until then.
  A run can write that record too. It gains a kept mount, as by failing with changes, and `cleanup` removes that.
- **Not covered:** A caller that cannot write the mount's root.
- **Cost:** Not measured.
- **Test:** `TestMountThatIsKeptWhileItsExecutorIsDownLosesItsTTL` in `test/writeback`, and `test_kept_mount_loses_its_ttl_although_that_call_fails`.
