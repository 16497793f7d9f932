# An executor's certificate could overwrite a stored shard

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** An upload under the name of a listed shard replaced it on every node, and a tagged generation became unreadable.
- **Cause:** `receiveShard` did not distinguish roles, and renamed over an existing file.
- **Fix:** An executor's upload must be a whole, valid replica. It repeats a stored file exactly, or names a pack and a layout that the catalog lacks. No write, also by a storage node, replaces a listed shard of another pack.
- **Cost:** Each holder decompresses and hashes each uploaded pack, and keeps the catalog's layout IDs in memory. With the uploader and five holders in one process on a loaded 32-core machine, `go test ./internal/cluster/packclient -run xxx -bench Transfer/upload -benchtime 5x` went from 9.9 and 11.0 to 12.7 and 14.9 CPU seconds per GB, and from 136 and 147 to 82 and 123 MB/s.
- **Tests:** `TestExecutorCannotReplaceOrPlantAListedShard`, `TestHolderRefusesAnUploadThatIsNoValidReplica`.
