# `import` reported an unreadable workspace as `identical`

- **Found by:** an independent tester (a model), in the [repair of lost content](put-of-lost-content-is-unreadable.md).
- **Symptom:** After `declare-lost`, an import of the original directories exited 0, and the files stayed unreadable.
- **Cause:** `CompareSource` compared only manifests.
- **Fix:** It keeps its pin, and uploads the lost chunks of the matching generation before it reports the match. If that fails, so does the import.
- **Cost** (not measured): after a loss or a restore, `ListLostChunks` reads for the chunks of each identical source.
- **Test:** `TestWriteOfLostContentIsReadable` (import of an identical source) in `test/backup`.
