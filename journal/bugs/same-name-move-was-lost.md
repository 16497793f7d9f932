# A replaced and moved file was lost beside a similar file of its name

**Found by** an independent tester (a model). `dev/r` had most lines of `prod/r`, and more. After `sed -i` on both, and their moves to the excluded `old/dev/` and `old/prod/`, the commit exited 0 without `old/prod/r`.

**Cause.** [An earlier fix](replaced-and-restored-moves-were-lost.md) gave a deleted file one target of each name. `prod/r` took `old/dev/r`, which left none for its real target.

**Fix.** A source gets as many targets of a name as there are deleted files that resemble a file of that name. It also gets one that keeps more trailing components of its path than those do (`namesakes.go`).

**Rejected.** Without any bound, every excluded namesake of a deleted `LICENSE` is saved.

**Not covered.** An excluded copy with the name, at least as much of the content and as much of the path can still displace the moved file.

**Cost.** A run that deletes several similar files can save more of their excluded copies.

**Test.** `TestReplacedFileIsSavedBesideASimilarFileOfItsName` in `test/writeback`.
