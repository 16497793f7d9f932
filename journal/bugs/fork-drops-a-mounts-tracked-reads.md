# The merge of a fork ignored the tracked reads of its mounts

**Cause.** It counted only the matches of the two workspaces' rules as read. Work of `run FORK --track-reads limit` was merged after another commit had changed `limit` in the source.

**Fix.** A commit to a fork adds its globs to the fork's record, and a merge counts their matches as read.

**Test.** `TestForkMerges/MountsReads` in `test/nomount`.
