# A purge overlooked files that an unmount kept

**Found by** an independent tester (a model).

**Symptom.** `unmount` of a copy keeps old or unreadable entries of another user than its owner. A later purge reported an empty `remaining`, although those files had its content (Q4, Q5).

**Cause.** The executor dropped the mount's record, and only logged the path.

**Fix.** It stores the record under `kept/` first. A purge of that workspace, or of a related fork, lists the executor until the directory is empty or gone, and the executor logs the path.

**Cost.** One synced file for each such unmount; not measured. The executor does not examine the kept files, so it stays listed also if they lack the purged content.

**Not covered.** Directories that an earlier release kept, and one that somebody has moved since.

**Test.** `TestExecutorIsNamedWhileAnUnmountKeptFiles`.
