# `commit --path` through a new link saved a deletion

**Found by** an independent tester (a model). After `mv memory store; ln -s store memory`, `commit --path memory/notes` exited 0 and deleted that file from the workspace.

**Cause.** A path through a link was refused, except where the link had replaced a saved directory.

**Fix.** It is always refused. Naming the link saves the replacement. **Cost.** None.

**Test.** `TestChoicesLoseNothingUnnamed` in `test/writeback`.
