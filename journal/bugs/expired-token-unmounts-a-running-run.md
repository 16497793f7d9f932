# The TTL unmounted a run whose token had expired

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Python's work got `FileNotFoundError` halfway, and `kept_path` named no mount.
- **Cause:** The clients assumed that a TTL stands still whenever a renewal fails. It runs after `permission_denied`, and after a token's rate limit.
- **Fix:** Once renewals are overdue by half of the TTL, the executor counts [the owner's lock](cleanup-unmounts-a-run-without-a-ttl.md) as one. So the mount lasts while its owner lives, and half of the TTL longer.
  That replaces the two minutes after [a change of the TTL](shorter-ttl-ends-a-renewed-mount.md).
- **Rejected:** Accepting `Renew` with an expired token, which would not cover a removed key.
- **Not covered:** An owner that cannot open the mount's parent directory.
- **Cost:** The mount of a paused owner no longer expires, nor that of a dead one whose forked child lives. An overdue mount takes three system calls every 250 ms.
- **Test:** `TestRunResults` in `test/writeback`.
