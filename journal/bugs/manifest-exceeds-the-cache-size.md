# A large manifest takes the cache beyond `--cache-size`

- **Status:** open.
- **Found by:** a model that examined the first release's recorded caveats.
- **Symptom:** A cache of 16 MB held a mounted workspace of 14 MB. The mount of another with 6,000 long symbolic links succeeded, and the cache stayed at 20 MB (K3).
- **Cause:** Manifests are written without a reservation, in a headroom of 1/32 of the limit, and nothing that is mounted can be evicted.
- **Suggested fix:** Reserve a manifest's size before it is written, and give `no_space` if that fails. That was not tried.
- **Test:** `TestManifestTakesTheCacheBeyondItsSize` in `test/knownbugs`, as an expected failure.
