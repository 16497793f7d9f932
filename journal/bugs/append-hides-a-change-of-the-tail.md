# A new mount read a change that an append to the cache had hidden

**Found by** an independent tester (a model).

**Symptom.** Another program overwrote a byte of the tail segment just after the executor's append. A new mount showed that byte, and reported no problem for a minute (K10).

**Cause.** The executor takes a new stamp after its append, which covers a simultaneous write. Only a scrub, a minute later, hashed the segment.

**Fix.** That scrub also precedes the next pin, and the unloading of the workspace. A tail is at most 16 MiB, where it was an eighth of the workspace.

**Cost.** The first mount after a small fetch or a commit hashes up to 16 MiB, and a workspace that grows in small steps has more segments; not measured.

**Test.** `TestChangeThatAnAppendHidReachesNoNewPin`.
