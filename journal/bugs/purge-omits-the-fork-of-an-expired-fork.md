# A purge omits the fork of an expired fork

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** A workspace with four bases has a small file. It is forked, that fork is forked, and the middle one is deleted and expires. A purge of the file reports an empty `remaining`, and the last fork still has it.
- **Cause:** `CopiedLayers` names only the direct layer, so `listCopies` cannot pass the erased fork (Q4, Q5).
- **Suggested fix:** Let a fork inherit the `CopiedLayers` of each layer that it copies.
- **Test:** `TestPurgeOmitsTheForkOfAnExpiredFork` in `internal/storage/state`, as an expected failure.
