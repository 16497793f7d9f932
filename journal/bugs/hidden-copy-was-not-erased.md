# A copy that was a hidden base before a purge was not erased

- **Status:** fixed. It was shown on the state machine, and not on a running cluster.
- **Found by:** a model that read the code.
- **Symptom:** A fork copies a workspace, is forked, and expires. The workspace is purged, and the copy's forks then expire. `remaining` was empty, and no executor had been told to erase those forks (Q4, Q5).
- **Cause:** A copy's erasure starts at its expiry, which had passed. Its forks had copied nothing, so the purge did not mark them.
- **Fix:** The plan names one fork of each hidden copy as a holder. That fork's expiry marks its hidden bases as purged, and the release of their pins then starts their erasure. No attempt failed.
- **Rejected:** Marking the hidden copy in the purge's log entry needs a new format version.
- **Cost** (not measured): A plan with a hidden copy scans the workspace records once more.
- **Not covered:** A hidden copy that only a checkpoint or a fork under removal keeps, and a purge that an earlier release planned.
- **Test:** `TestPurgeWaitsForTheErasureOfACopyThatWasAlreadyHidden` in `internal/storage/state`.
