# An isolated run failed when another ended at the same moment

**Found by** CI on a loaded machine: in `TestRunEnvironment`, `run` exited with `permission_denied`, "cover ... with a tmpfs: no such file or directory".

**Cause.** A run covers the directory of every other mount socket. That directory is removed with its run, which could happen between the check for it and the mount over it.
Likewise an entry of a covered directory, such as `/tmp`, could be deleted between its cloning and its attachment.

**Fix.** A failure to cover a directory that has been removed is no error, and an entry that has been deleted is left out. **Cost.** None.

**Test.** `TestSocketDirectoryThatIsBeingRemovedNeedsNoCover` in `internal/executor/runner`. The deleted entry has no test: nothing can be scheduled between those two calls.
