# A reverted file counted as current

**Cause.** A diverged path that had its base's content in the head was taken for a change that storage had omitted. A merged file that another commit reverted looks the same.
So does any file that a fork's merge saved and another commit reverted. `check PATH` then passed, and the fork's next merge saved work that had read the reverted value.

**Fix.** Only a regenerable path can be omitted.

**Tests.** `TestCheckSeesTheRevertOfAMergedFile` in `test/writeback`, and `TestForkMerges/RevertedRead` in `test/nomount`.
