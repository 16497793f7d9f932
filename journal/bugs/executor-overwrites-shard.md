# An executor's certificate could overwrite a stored shard

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** An upload under the name of a listed shard replaced it on every node, and a tagged generation became unreadable.
- **Cause:** `receiveShard` did not distinguish roles, and renamed over an existing file.
- **Fix:** An executor's upload must be a whole, valid replica. It repeats a stored file exactly, or names a pack and a layout that the catalog lacks. No write, also by a storage node, replaces a listed shard of another pack.
- **Cost:** Each holder decompresses and hashes each uploaded pack, and keeps the catalog's layout IDs in memory; not measured.
- **Tests:** `TestExecutorCannotReplaceOrPlantAListedShard`, `TestHolderRefusesAnUploadThatIsNoValidReplica`.
