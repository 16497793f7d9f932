# A stale listing's conflict names a generation before the read

- **Status:** fixed.
- **Found by:** the fault suite, in its first runs with [a checker of refusals](../tests-that-can-fail.md).
- **Symptom:** A run listed a tracked directory, and a rebase then brought a new name into it. The commit was refused, as it must be, but said that the directory had "changed in generation 1", by its creator.
- **Cause:** The conflict took the generation and author of the directory's own entry, which a new name does not change.
- **Fix:** It names the head and no author, as for the root. The mount does not record which generation changed the listing.
- **Test:** `TestStaleListingNamesAGenerationAfterTheRead`.
