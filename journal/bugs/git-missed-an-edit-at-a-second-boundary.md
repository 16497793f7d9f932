# Git missed an edit in a copy that was written at the start of a second

**Found by** a test run at a load average of 250: in `TestGitIndexInNewMounts/copy/random_history`, `git status` once missed an edit of equal size and time.

**Cause,** inferred from the code and then reproduced with a lagging clock. Git compares change times in whole seconds, so a mount either waits for the next second or makes the index as old as its files.
It read the current second from the coarse clock. A fine-grained change time can already lie in the next one, and the mount then waited only for the start of that second.

**Fix.** The second comes from the files' own change times, and the index is newer than its files only once the clock has passed it. **Cost.** None.

**Test.** `TestGitSeesAnEditWhileTheCoarseClockLags` in `test/writeback`.
