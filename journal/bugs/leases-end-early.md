# Leases ended early

- **Found by** an independent tester (a model).
- **Symptom.** A pause slightly shorter than `--lease-ttl` gave `base_expired`. So did a healthy executor's commit just after the TTL was lowered below a minute.
- **Cause.** The lease counted from the last renewal, which is up to a minute old, and the executor slept for an interval that it had derived from the old TTL.
- **Fix.** At format version 2 the TTL counts from when the next renewal is due, by the TTL that the executor was last told. An executor renews at once when a mount tells it another TTL.
- **Cost.** A dead executor's pins stay up to a minute longer. An executor of the release ignores the TTL that a mount tells it, so the second symptom remains until it is upgraded.
- **Tests.** The two sections on leases in `testdata/scripts/history.txt`.
