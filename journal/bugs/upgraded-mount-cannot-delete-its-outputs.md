# After an upgrade, a mount could not delete its outputs

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A mount of 6d97976 had saved an output, and then had its rebuild omitted. After the upgrade, removing its directory made each commit exit 1. No release had this bug.
- **Cause:** The conversion of the old record gave the path the entry of the mount's generation, and not the one that the mount had committed.
- **Fix:** It reads that entry from storage, at the path's base generation.
- **Cost:** The first `status` of such a mount needs storage.
- **Test:** `TestOutputsThatTheReleaseOmittedCanBeSavedOrDeleted`.
