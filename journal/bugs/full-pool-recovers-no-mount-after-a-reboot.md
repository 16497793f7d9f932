# After a reboot, a full pool recovered no mount

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** Runs had filled the pool's content and metadata. After a clean reboot every mount was `no_space`, and could be neither read nor committed.
- **Cause:** overlayfs creates a work directory at each mount, and the pool could not use the executor's reserve.
- **Fix:** A remount grows a full pool by 8 MiB of the reserve, and lifts the quota of an older kernel for a second.
- **Cost:** None.
- **Test:** `TestFullPoolRecoversItsMountsAfterAReboot`.
