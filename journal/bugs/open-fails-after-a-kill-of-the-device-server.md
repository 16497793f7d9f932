# An `open` failed with `EIO` after a kill of the device server

- **Status:** open. The cause is unknown, and no fix has been tried.
- **Found by:** `TestReadsSurviveKillsOfAnyOneProcess/misses/loop`, in the race stage of a whole run of ac06d57, at a load average above 150. It had passed in the five other tagged runs of this release's code.
- **Symptom:** The reader that opens each file for writing got `input/output error` for `file124.txt`. The test had killed device servers, and the executor once. The executor's log has no warning, and the device server's was not kept.
- **Leads:** The standby's code has not changed since 6d97976. The session's handling of truncated descriptors has, and so has the verification of the cache after an executor's crash.
- **Test:** That test, which can therefore fail. Run it with `SNAPWS_KEEP=1`, which keeps `devices/log`.
