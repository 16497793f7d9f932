# An applied `config` with several labels exited 1

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** After a lost reply, the repeat gave `request ID ... was already used for another operation`, although the labels were set.

**Cause.** The leader encoded a map in random order, so each attempt had another hash.

**Fix.** It [encodes deterministically](../operation-hash.md).

**Cost.** Not measured.

**Test.** `TestRepeatOfACommandWithAMapGetsItsFirstResult`.
