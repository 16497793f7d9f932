# A fork's later merge ignores a change that others undid

- **Status:** open.
- **Found by:** an independent tester (a model), in [the check of the promises](../promise-check.md).
- **Trigger:** After a fork's first merge, other commits change a path of the source and change it back. The fork changes that path too, and is merged again.
- **Symptom:** The merge is saved, where a mount's commit would conflict (P3). It replaces only the content that the fork started from.
- **Cause:** A fork records only its last merged generation, and the merge compares content with the head. [proposals.md](../proposals.md) has the other designs. No fix has been tried.
- **Test:** `TestLaterForkMergeIgnoresAnUndoneChange` in `test/knownbugs`, as an expected failure.
