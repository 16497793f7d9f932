# A commit found no changes while its caller worked in another directory

**Found by** an independent tester (a model).

**Symptom.** A caller with a private `/tmp` lacked both the target and its parent, so `mount` exited 0. It created the path and worked there, and `commit` exited 0 with no changes (M19).

**Cause.** A caller that lacks the path may pass it to a container runtime, so the mount cannot be refused. Nothing checked the caller's view later.

**Fix.** Before `commit` or `unmount` answers that there are no changes, it refuses if the caller has files in another directory at that path.

**Cost.** Three more system calls for such an answer; not measured.

**Test.** `TestWorkInACallersOwnDirectoryIsNotReportedAsUnchanged`.
