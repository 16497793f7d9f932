# `run --at` lost its snapshot and still committed

**Found by** an independent tester (a model).

**Symptom.** Another process removed or replaced the host's empty directory. The command's absolute paths then reached the host, and half of its work was committed with exit 0.

**Cause.** The kernel detaches a mount when another namespace removes its mount point, and nothing checked for that.

**Fix.** `run` holds the host's directory open, and refuses to commit unless the path still names it. Covering the parent with a private tmpfs was rejected,
because files that the command creates there would vanish. The command can still reach the host's directory until it exits.

**Cost.** None. The first fix compared inode numbers by path, which also failed a run whose directory another mount merely covered.

**Test.** `test/script/testdata/shared/run-at.txtar`.
