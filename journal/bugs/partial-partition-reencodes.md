# Two followers that could not reach each other re-encoded packs without end

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** With only their link cut for longer than `--down-timeout`, tens of packs were rewritten every 20 s.
- **Cause:** Each took the other for down, and replaced its layouts with ones that left it out.
- **Fix:** Nodes report whom they reach. A member is not down while any of them reaches it.
- **Failed attempt:** requiring half of the reports. An independent tester (a model) showed that each side of a cut between two zones hears only a minority from across it.
- **Cost:** A dead node is noticed one probe later. Re-encoding on the two nodes pauses during the partition.
- **Tests:** `TestMemberThatOthersReachIsNotDown`.
