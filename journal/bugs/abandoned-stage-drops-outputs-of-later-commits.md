# An abandoned large commit made later commits drop their regenerable files

**Status.** Fixed, with format version 5.

**Found by** an independent tester (a model).

**Symptom.** An executor was killed while its commit of 30,000 files was being published. Every later commit omitted `target/` and backdated its outputs, "because another commit changed the workspace".

**Cause.** Any stage at the front of the publish queue counted as a concurrent commit, until its lease or its 15 minutes ended.

**Fix.** A commit with outputs aborts such a stage if it has made no step for 4 s, as a read of the log does. Letting ticks publish the stage was the other option, but it would apply commits that nobody waits for.

**Cost.** A sender that was only paused stages its commit again.

**Test.** `TestIdleStageDoesNotMakeOutputsStale`. The random histories of `internal/storage/state` failed on 8 seeds until their model had this rule.
