# Two copies of a checkpoint commit during an upgrade from 53cc2b5

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** Storage is at format version 3. A mount and one that resumed its checkpoint each rename the checkpointed file, and commit.
- **Symptom:** Both exit 0, and the head has the work twice (CP5). Release 53cc2b5 promised only a conflict on the same path.
- **Cause:** Storage checks the copies of a checkpoint only from version 4.
- **Left to try:** The executor could refuse until then, which would keep resumed runs from committing during the upgrade. It has not been tried.
- **Test:** `TestTwoCopiesOfACheckpointCommitAtFormatVersion3` in `test/knownbugs`, as an expected failure.
