# A late cancellation removed the mount that a repeat had reported

- **Found by** an independent tester (a model).
- **Symptom.** `mount --request-id K` exited 76 on a paused executor. The repeat exited 0 with `replayed: true`, and a moment later its directory was empty.
- **Cause.** The first caller had sent `CancelMount`. The repeat read the mount without its lock, and the mount still belonged to the first call.
- **Fix.** The first repeat [durably claims the mount](keyed-mount-waits-for-a-commit.md). A cancellation then either has ended the mount, which the repeat makes again, or finds none of its own.
  A repeat also renews the TTL, and waits for an expiry that has begun.
- **Cost** (not measured). The first repeat writes one row.
- **Test.** `TestLateCancellationSparesAMountThatARepeatHasReported`.
