# A faulty disk goes unnoticed

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** A node with a hung or unreadable disk stays `ready`, and stops cold mounts, repair and another node's snapshot. One flipped bit in a `consensus` file keeps the cluster from starting. A rolling restart fails a large commit.
- **Cause:** No probe does disk I/O, the `consensus` file has no checksum, and a restart expires a node's receipts, after which the upload starts again.
- **Suggested fix:** Fail the probes while a disk operation is overdue, add a checksum, and replace only the expired receipts.
- **Test:** `TestFlippedBitInTheConsensusFileIsTrusted` in `test/knownbugs`, as an expected failure.
