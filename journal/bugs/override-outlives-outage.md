# `declare-lost` removed healthy nodes long after it was recorded

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** An override that turned out not to be needed removed a healthy majority at the next restart, also from a cluster restored on the same machine. Recorded by root, it kept the survivor from starting.
- **Cause:** The file held bare node IDs, was never deleted, and belonged to its writer.
- **Fix:** The override names its cluster and its time. The command refuses a node that answers, and gives the file to the node's user. The node discards it if a named node answers, after 15 minutes, or if its own state is empty, and deletes it once applied.
- **Cost:** The command and the restart each wait up to 2 s for the named nodes. An override that the first release recorded must be recorded again.
- **Tests:** `TestOverrideAppliesOnlyToItsOutage`, `TestOverrideEndsWhenALostNodeAnswers`, `TestOverrideOfRootBelongsToTheNodeUser`.
