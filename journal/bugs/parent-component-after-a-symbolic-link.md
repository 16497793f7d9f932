# A path named another directory than the caller's

**Found by** two independent testers (models).

**Symptom.** After `cd` through a symbolic link, `../x` was mounted, committed, imported or discarded beside the link. `mount WS .` left the caller in the covered directory,
and `commit .` found no changes. All exited 0.

**Cause.** `filepath.Abs`, `os.path.abspath` and the executor removed `..` as text. Nothing compared the target with the working directory.

**Fix.** The clients keep a `..` that follows a link, since resolving it themselves followed the links of runs, and refuse to mount on their empty working directory. The executor resolves `..` as the kernel does.
A run makes its scratch directory absolute once.

**Cost.** The directory before a `..` must exist.

**Test.** `test/script/testdata/shared/symbolic-link-parent.txtar`, `test_paths.py` and `TestParentComponentIsNotRemovedAsText`.
