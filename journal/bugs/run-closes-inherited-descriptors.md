# `run` closed descriptors that its caller passed to the command

**Found by** an independent tester (a model).

**Symptom.** With `3>status`, the command's first open file became descriptor 3, and the status text was committed in it.

**Cause.** The namespace helper received its pipes and its guard as descriptors 3 to 5.

**Fix.** They keep the numbers that they have in the parent, which the helper reads from its first argument.

**Cost.** None.

**Test.** `pass-descriptors` in `test/script/testdata/shared/run-at.txtar`.
