# Collection freed a fork's source generation, and its merge failed for good

**Status.** Fixed, with format version 5.

**Found by** an independent tester (a model).

**Symptom.** After the retention, `merge --fork` gave `base_expired` for a fork of an unchanged fork, of an empty workspace, or of one with four bases.

**Cause.** Only the generations that a fork inherits from were pinned. In those cases it inherits from others than the one that its merge starts from.

**Fix.** A fork pins its source's generation until it can no longer be undeleted. A purge overrides that pin. The activation of format version 5 adds the pins of earlier forks.
A check in the collector alone needs no migration, but misses a fork that is made during a pass, and the fork of an empty workspace, which has no ancestry.

**Cost.** One key for each fork, and one seek for each generation that collection examines. A generation that was already collected stays so.

**Test.** `TestSourceGenerationOfAForkIsRetained`.
