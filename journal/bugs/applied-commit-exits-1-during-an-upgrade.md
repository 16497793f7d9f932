# A saved commit exited 1 during an upgrade

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** A leader of 53cc2b5 applied a commit, its reply was lost, and it was upgraded. The repeat gave `request ID ... was already used for another operation`.

**Cause.** That leader encodes the unknown `copy_epoch = 36` after `removed_outputs = 70`, so the two leaders gave one operation two hashes.

**Fix.** Storage [compares only the hashes that are recorded since format version 5](../operation-hash.md).

**Cost.** Two bytes for each result.

**Test.** `TestRepeatOfWhatAnEarlierLeaderEncodedGetsItsFirstResult`.
