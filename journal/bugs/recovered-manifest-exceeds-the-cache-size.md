# Recovery takes the cache beyond `--cache-size`

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](manifest-exceeds-the-cache-size.md).
- **Trigger:** An executor restarts with a mount whose manifest its cache has lost and has no room for.
- **Cause:** `Pin` stored the manifest without a reservation (K3), because refusing it would leave the mount's changes unsavable.
- **Fix:** `Pin` reserves like every other caller. Without room the manifest stays only in memory, and no stored manifest is encoded against it.
- **Cost:** The next restart fetches that manifest from storage again.
- **Tests:** `TestRecoveredManifestKeepsTheCacheWithinItsSize` in `test/knownbugs`, and `TestPinnedManifestWithoutRoomIsStoredOnceThereIsRoom`.
