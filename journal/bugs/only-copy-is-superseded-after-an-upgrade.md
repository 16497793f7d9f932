# The only copy of a checkpoint is superseded after an upgrade from 53cc2b5

- **Status:** open. An upgrade from 6d97976 does not have it.
- **Found by:** a tester, which is a model.
- **Trigger:** A checkpointed mount commits on an executor of 53cc2b5, after it renamed a checkpointed file or resumed a checkpoint of this release. That executor is upgraded, and the mount commits again.
- **Symptom:** The commit is `superseded` by the mount's own previous one. Nothing is lost.
- **Cause:** That release leaves the change set in the mount's state, and checked its commit only by path. So [the commit does not advance the epoch](../copy-groups.md#missing-evidence).
- **Why no fix:** Another copy may have committed before it, and storage tells only whether a group has a commit after a generation. Counting the own commit would let both copies go on.
- **Test:** `TestOnlyCopyOfACheckpointIsSupersededAfterAnUpgrade` in `test/knownbugs`, as an expected failure.
