# A running `drain --wait` undid `drain --cancel`

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** `drain --cancel` exited 0, and within 250 ms new mounts were refused again.
- **Cause:** The command line and the Python clients polled with `SetDraining(true)`.
- **Fix:** A poll changes nothing, and fails with `not_found` once the drain has ended.
- **Cost:** A wait no longer drains an executor again after its restart.
- **Tests:** `TestDrainCancelEndsDrainWait`.
