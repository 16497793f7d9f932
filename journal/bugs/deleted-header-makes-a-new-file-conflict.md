# A deleted checkpointed file makes an independent new file conflict

- **Status:** open. Release ee6ba23 has no such conflict, and [commits a renamed file twice](renamed-checkpointed-change-is-committed-twice.md).
- **Found by:** an independent tester (a model).
- **Trigger:** A checkpoint has a new `header.csv`, which one mount commits. Another mount of it writes `b.csv`, which begins with that content, and deletes `header.csv`. Its rebase, or a commit that must merge, says that another mount has committed `b.csv`. Nothing is lost.
- **Cause:** The executor recognizes a renamed checkpointed file by its first chunk, and `checkFormerPaths` finds the commit of its former name (CP5).
- **Why no fix:** `echo 1,b >>header.csv; mv header.csv b.csv` leaves the same tree, and an inode survives neither a resume nor a copy. An attempt exempted targets that are new paths. A rebase then accepted a renamed file that was already committed, which would save it twice.
- **Test:** `TestDeletedCheckpointedHeaderMakesANewFileConflict` in `test/writeback`, as an expected failure. `TestRenamedCheckpointedFileIsCommittedOnce` has the cases that must conflict.
