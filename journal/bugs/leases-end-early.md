# Leases end early

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** A pause slightly shorter than `--lease-ttl` gives `base_expired`, and so does a healthy executor's commit just after the TTL was lowered below a minute. The changes are kept.
- **Cause:** The lease counts from the last renewal, which is up to a minute old, and the executor sleeps for an interval that it derived from the old TTL.
- **Suggested fix:** Expire at the TTL plus the longest renewal interval.
- **Test:** `TestPauseShorterThanTheLeaseExpiresIt` in `test/knownbugs`, as an expected failure.
