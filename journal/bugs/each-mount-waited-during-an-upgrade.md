# Each mount waited 5 s during an upgrade while a storage node was silent

- **Status:** fixed. No release has it.
- **Found by:** an independent tester (a model).
- **Symptom:** With a new executor, storage of release 1e12859 and one paused node, each mount took 5.04 s.
- **Cause:** A mount [repeats an inconclusive poll for a loss](earlier-leader-hides-a-loss.md), and each poll waited for the silent node until its timeout.
- **Fix:** A node whose poll timed out must first return its local status within 0.2 s. If it does, the mount waits for its linearizable status as before.
- **Rejected:** Without any wait, the first mount after the node resumes could miss the loss.
- **Cost:** The mounts that share the first poll still wait up to 5 s, and later ones 0.2 s. Each waits up to 5 s for a node that returns its local status and stalls a linearizable one, unless another upgraded node answers.
- **Not covered:** If the only upgraded node resumes and takes over 0.2 s to respond, the executor learns of the loss only with that response.
- **Test:** `TestOnlyTheFirstMountWaitsForASilentNode` in `internal/cluster/storageclient`.
