# The download of an ended mount refuses the next mount

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Two workspaces of 80 MB took turns under a cache of 100 MB. With nothing mounted, 17 attempts for 20 mounts were `no_space`. A repeat passed.
- **Cause:** A mount without room canceled the background downloads of ended mounts, and tried again at once. A canceled download retains its workspace until its requests have ended.
- **Fix:** The mount also waits for the canceled downloads, which release their workspace before they report their end.
- **Test:** `TestCanceledDownloadOfAnEndedMountLeavesItsRoomToTheNext` in `test/ondemand`.
