# Recovery takes the cache beyond `--cache-size`

- **Status:** open.
- **Found by:** a developer (a model), as a limit of [an earlier fix](manifest-exceeds-the-cache-size.md).
- **Trigger:** An executor restarts with a mount whose manifest its cache has lost and has no room for.
- **Cause:** `Pin` stores the manifest without a reservation (K3).
- **Why no fix:** Refusing it would leave the mount's changes unsavable. Keeping it only in memory was not tried.
- **Test:** `TestRecoveredManifestExceedsTheCacheSize` in `test/knownbugs`, as an expected failure.
