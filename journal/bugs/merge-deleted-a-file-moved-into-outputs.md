# A merge deleted a file that another run had moved into an output directory

**Found by** an independent tester (a model). One run committed `mv r build/r`. Another ran `rm -r build` and committed with `--merge text`: exit 0, and `r` was under neither name.

**Cause.** A merge deleted upstream's regenerable files with their directory, and storage does not record which of them are moved files.

**Fix.** The deletion of a regenerable directory is dropped, and listed under `skipped`, if upstream wrote any file in it. That needs no inference. The whole directory stays, so that it keeps its `CACHEDIR.TAG`.
Outputs in a deleted directory of sources are still deleted, unless one has the name or the bytes of a file that upstream removed, which conflicts.

**Not covered.** In a deleted directory of sources, a file that upstream both renamed and edited, or created after the mount's base, still passes for an output.
A conflict for every output there would refuse the deletion of a package whenever another run imports it.

**Cost.** A clean beside a concurrent build is not saved. A merge that meets a deleted output reads upstream's whole change list. Not measured.

**Test.** `TestDeletedOutputDirectoryKeepsAFileThatUpstreamMovedThere` in `test/writeback`.
`TestMergeDeletesAFileThatUpstreamMovedIntoOutputs` in `test/knownbugs` shows the open case, as an expected failure.
