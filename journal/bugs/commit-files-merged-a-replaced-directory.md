# `commit-files` merged a replaced directory with another commit's files

- **Status:** closed. Found by a tester (a model), before any release had `commit-files`.

**Symptom.** `commit-files --delete-tree d --write d/x=FILE` was accepted after another commit had added `d/new`, and so was that addition after it. The directory then had files of both.
A mount that makes the same changes conflicts on `d`, in either order (G10, W3).

**Cause.** A mount tells a replaced directory by its inode. The tree of `commit-files` is in no directory, so each of its directories had the base's ID.

**Fix.** A directory of the base that a change deletes, and that the result has again, is marked as a resumed checkpoint marks it.

**Test.** `TestCommitFiles/ReplacedDirectory`.
