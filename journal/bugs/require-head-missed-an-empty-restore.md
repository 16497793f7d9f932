# `--require-head` missed a restore that changed no path

- **Found by** an independent tester (a model).
- **Symptom.** After `restore` of the head, `commit --require-head` from an older mount exited 0.
- **Cause.** The precondition reads the root's summary, which only a changed path updated.
- **Fix.** At format version 2, `finishCommit` records in that summary every generation but one of optional changes alone.
- **Cost.** None for a commit that changes a path.
- **Test.** "a generation that changes no path refuses a precondition on the root" in `testdata/scripts/preconditions.txt`.
