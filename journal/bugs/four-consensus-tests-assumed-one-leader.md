# Four more tests of consensus assumed one leader

- **Found by** a model, with a test build that stalls each leader's loop for up to 1 s at random times.
- **Symptom.** In 15 such runs, `TestLeaderThatWaitsForDiskSpaceLosesNoEntry` failed 3 times and `TestMinorityRefusesReadsAndProposals` once.
- **Cause.** The tests were wrong. They selected a leader and expected its answers after an election. From the code, `TestWaitForOtherLeader` could then wait forever, and `TestDivergedLeaderStopsAnsweringAndKeepsItsState` could propose its first check twice. That test also read `nextKey` before the check had stored it.
- **Fix.** Each test pauses elections while it needs that leader, and the last waits for `nextKey`. The assertions and the product are unchanged.
- **Cost.** None.
