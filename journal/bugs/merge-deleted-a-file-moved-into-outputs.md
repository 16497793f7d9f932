# A merge deleted a file that another run had moved into an output directory

**Found by** an independent tester (a model). One run committed `mv r build/r`. Another ran `rm -r build` and committed with `--merge text`: exit 0, and `r` was under neither name.

**Cause.** A merge deleted upstream's regenerable files with their directory, and storage did not record which of them are moved files.

**Fix.** The deletion of a regenerable directory is dropped, and listed under `skipped`, if upstream wrote any file in it. That needs no inference. The whole directory stays, so that it keeps its `CACHEDIR.TAG`.
Outputs in a deleted directory of sources are still deleted, unless one has the name or the bytes of a file that upstream removed, which conflicts.

**Second fix.** In a deleted directory of sources, a file that upstream both renamed and edited, or created after the mount's base, still passed for an output.
Since format version 3, the row of a regenerable write keeps the last generation that wrote the file with another role, as a move's target has. A merge or rebase conflicts if that is after its base.
A generation, and not a flag, lets a run delete a moved file that it has seen, even if upstream has rebuilt it since.

**Third fix.** An independent tester (a model) found that a later rename beside a rebuild dropped that generation, because only a write to the same path inherited it.
A commit now names the outputs that it deletes or moves (`removed_outputs`), and all its regenerable writes inherit their newest generation. So the rename of a deleted output need not be recognized.

**Rejected.** A conflict for every output there would refuse the deletion of a package whenever another run imports it.

**Not covered.** Until format version 3 is active, only the name and the bytes tell a moved file.

**Cost.** A clean beside a concurrent build is not saved. A merge that meets a deleted output reads upstream's whole change list, and those outputs' entries. A regenerable row grows by at least 2 bytes. Not measured.
An output that was written before version 3, or by an executor of release 1e12859, conflicts once with a deletion from an older base.
The other outputs of a commit that renames or deletes a moved file conflict too. So do all of one that removes over 256 outputs or 64 KiB of their paths, with a deletion whose base lacks the preceding generation.
Each batch of a commit reads up to 256 more rows.

**Tests.** `TestDeletedOutputDirectoryKeepsAFileThatUpstreamMovedThere` and `TestDeletedSourceDirectoryConflictsOnlyWithMovedOutputs` in `test/writeback`.
