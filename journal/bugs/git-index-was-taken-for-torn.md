# An intact Git index was taken for a torn file

- **Found by** an independent tester (a model), in [an unreleased fix](torn-uncommitted-edit-is-committed.md).
- **Symptom.** After a power loss, `commit` and `rebase` gave `base_damaged` for a saved `.git/index` of over 4 KiB, also in an untouched copy.
- **Cause.** A mount's index differs from its saved form and has the same size, so it looked like a file that was partly overwritten.
- **Fix.** An index with a valid checksum is whole.
- **Not covered.** An index without a checksum (`index.skipHash`) still needs `--accept-torn-files`.
- **Cost** (not measured). One more read of each suspected index.
- **Test.** `TestSavedGitIndexIsNoChangeAfterAPowerLoss`.
