# `run --at` lost its snapshot and still committed

**Found by** an independent tester (a model).

**Symptom.** Another process removed or replaced the host's empty directory. The command's absolute paths then reached the host, and half of its work was committed with exit 0.

**Cause.** The kernel detaches a mount when another namespace removes its mount point, and nothing checked for that.

**Fix.** `run` holds the host's directory open, and refuses to commit unless the path still names it. Covering the parent with a private tmpfs was rejected,
because files that the command creates there would vanish. The command can still reach the host's directory until it exits.

**Cost.** None. The first fix compared inode numbers by path, which also failed a run whose directory another mount merely covered.

**Test.** `test/script/testdata/shared/run-at.txtar`.

**A regression, fixed.** Letting a host mount cover the path dropped its second lookup. An independent tester (a model) then replaced a symbolic link in the path, or mounted over a parent, and the run exited 0 with nothing saved.
The path must now also resolve as before, in the same parent directory. `run-at.txtar` tests the link.
