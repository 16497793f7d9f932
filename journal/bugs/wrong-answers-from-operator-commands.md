# Operator commands answer wrongly

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** `drain --cancel` exits 0 and a running `drain --wait` undoes it. `doctor` on a storage node fails after any removal. `dev down` omits a dead executor's unsaved mounts. `cluster issue` with a member's address drops that member from the CA's list.
- **Cause:** `drain --wait` polls with `SetDraining(true)`; `doctor` reads a stale `members.json`; `unmountSaved` ignores the error of `ListMounts`; `RegisterMember` replaces by address.
- **Suggested fix:** Poll with a read; read the known configuration; start the dead executor for the shutdown; refuse an address that is in use.
- **Test:** `TestDrainWaitUndoesDrainCancel` in `test/knownbugs`, as an expected failure.
