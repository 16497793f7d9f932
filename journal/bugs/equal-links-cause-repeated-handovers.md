# An overload of equal links moved the leadership again and again

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** Five nodes with 40 Mbit/s and a queue of 250 ms had up to eight handovers in 40 s, and commits reached their timeout.
- **Cause:** Only the leader's link carries the log, so its round trip measured a queue that any successor would have. Repeats of the slow commits added entries.
- **Fix:** A follower's round trip includes the time to send what the leader's link passed during its own measurement. Remembering that a handover did not help was rejected on paper, because it needs one useless handover. A repeat waits for its first entry. All 119 commits succeed, with no handover.
- **Cost:** A comparison sends up to 16 MiB from each follower of five.
- **Tests:** `TestSaturatedLinkIsComparedByItsRate`, `TestRepeatOfACommitInTheLogSharesItsEntry`.
