# A large manifest took the cache beyond `--cache-size`

- **Found by:** a model that examined the first release's recorded caveats.
- **Symptom:** A cache of 16 MB held a mounted workspace of 14 MB. The mount of another with 6,000 long symbolic links succeeded, and the cache stayed at 20 MB (K3).
- **Cause:** Manifests were written without a reservation, in a headroom of 1/32 of the limit, and nothing that is mounted can be evicted.
- **Fix:** `PutTree` encodes a manifest, reserves that size and writes it. A small one may take half of the headroom. Without room a mount or rebase gives `no_space`, and `ls` uses the manifest without caching it.
- **Regression:** An independent tester (a model) found that the manifests of old generations then made every rebase `no_space`. `Reclaim` now frees them (`TestReclaimFreesDeadManifests`).
- **Cost:** A cold mount encodes its manifest before it plans its chunks, which it used to do at the same time. For 80,000 files that took 15 to 45 ms (five runs, 32 cores at a load of about 100).
- **Not covered:** Recovery stores a manifest that the cache has lost even beyond the limit, so that a mount keeps its changes. While a manifest log is rewritten, its old and new file both exist.
- **Test:** `TestLargeManifestKeepsTheCacheWithinItsSize` in `test/knownbugs`.
