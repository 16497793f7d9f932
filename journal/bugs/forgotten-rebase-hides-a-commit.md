# A commit after a forgotten rebase was merged twice

**Found by** an independent tester (a model).

**Symptom.** A mount appended a line, and its executor's data directory was copied. The mount was rebased and committed, and the executor restarted from the copy.
`commit --merge union` exited 0, and the head had the line twice. `rebase --merge union` did the same in the mount.

**Cause.** Storage looked for forgotten commits under the mount's ID, which a rebase replaces. The older directory knows only the former ID.

**Fix.** From format version 4 on, a rebase gives storage the mount's public ID, each later generation records it, and the search matches it. Storage's check of a commit
reads only the record of the former ID, whose pin can still be open, so the executor also searches before a merge or a checkpoint.

Generations from before version 4, and those of an earlier release's executor, have no public ID. For them the search matches `origin_id`, which is the mount's first ID and so equals the public ID.

**Second fix.** The rebase of an expired lease starts a new origin, and version 3 has no other field that links the two IDs. A second model, which checked that argument, found room in the ID itself:
a rebase now draws 64 random bits and appends 64 bits of their hash with the public ID. The search recomputes that tag. The log and its application are unchanged.

**Open.** An executor of release 53cc2b5 writes no tag, and a storage node of that release matches neither tags nor origins.
That remainder has no fix but a refusal: the commit's record equals that of an unrelated mount, and the only link was in the lost data directory.
Refusing every merge after an executor's restart would close it, but a rolling upgrade restarts every executor at version 3.

**Cost.** 35 bytes in each generation of a rebased mount, and one read of storage in a mount's first merge or checkpoint after a restart; not measured.

**Tests.** `TestCommitAfterAForgottenRebaseIsMergedOnce`, `TestCommitAfterARebaseWithoutAPinIsFound`, `TestCommitAfterAForgottenRebaseIsFoundAtVersion3`, `TestCommitAfterAForgottenRebaseOfAnExpiredLeaseIsFoundAtVersion3`,
`TestRebaseTagsTheMountIDWithThePublicID`, and the expected failure `TestCommitAfterAnUntaggedRebaseOfAnExpiredLeaseIsMissed`.
