# A quota counts no metadata

- **Status:** fixed at format version 4. Found by a tester (a model).
- **Symptom:** Under `--stored-bytes 100KB`, two archives of 2,000 symbolic links each stored 16 MB of link targets, and `quota list` showed 0 bytes.
  Paths, empty files and commit messages are free in the same way. They are in the replicated state, so every storage node holds all of them.
- **Cause:** The usage was the sum of packs and inline chunks. Rows and generation records were in no count.
- **Fix:** Each row and generation record that is written at version 4 is marked, and adds its size to `metadata_bytes`. Collection reads a row before it deletes it, and subtracts a marked one.
  Earlier rows are never counted, so the upgrade needs no scan. [quotas.md](../quotas.md) has the options.
- **Test:** `TestQuotaCountsMetadata` in `test/gateway`, and `TestPrefixUsageMatchesTheRecordsAcrossAnUpgrade` in `internal/storage/state`.
