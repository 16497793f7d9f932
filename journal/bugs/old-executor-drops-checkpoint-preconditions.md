# An executor of the previous release dropped the preconditions of a checkpoint

**Status.** Fixed, for the checkpoints that are made with format version 5.

**Found by** an independent tester (a model).

**Symptom.** An executor of 53cc2b5 resumed a proposal with `--require-unchanged price`, and committed it with exit 0 after the price had changed.

**Cause.** It ignored the unknown fields of the checkpoint's description, which storage never reads.

**Fix.** A checkpoint stores [the oldest format version whose release knows its fields](../unknown-fields.md), and storage refuses the mount of an older executor.

**Cost.** Such a checkpoint needs an upgraded executor.

**Test.** `TestOptionsAreHonoredOrRefused` and `TestRequiredVersionOfACheckpoint`.
