# A live rebase near the size limit failed halfway

**Found by** an independent tester (a model).

**Symptom.** Upstream had deleted a large directory. The rebase exited 1, and left a mount that mixed two generations and could not commit.

**Cause.** The limit was raised by one path for each step, but an overlay deletes a directory by copying up each subdirectory and making a whiteout for each entry.

**Fix.** The limit is lifted while the run is frozen, and the check of the disk's room before the first step counts the deleted entries. No cost was measured.

**Test.** `TestLiveRebaseDeletesADirectoryAtTheSizeLimit`.

The same tester found that new modification times alone could use up the run's inodes, since each is a copy-up. Each now raises the limit by a block: `TestTimesOfALiveRebaseDoNotCountAgainstTheSizeLimit`.
