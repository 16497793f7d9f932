# Deep trees used up an executor's descriptors

**Found by** an independent tester (a model). With a limit of 20,000 descriptors, concurrent commits of very deep trees exited 1 with "too many open files". Nothing was lost.

**Cause.** A capture, and the writing of a mount, hold one descriptor for each level, in each of up to 16 workers of each call.

**Fix.** Below level 32, one worker traverses a subtree, and an executor does that for at most two captures, two imports and two writes at a time.

**Cost.** Such subtrees are slower, and wait for each other. Not measured.

**Test.** `TestDeepTreesNeedFewDescriptors` in `test/writeback`.
