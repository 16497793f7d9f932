# A proposal's diff hid a change that its merge applied

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run reverted a change that had been merged with another. The diff was empty, and the merge changed the file. Two testers found it.
- **Cause:** A merged file was compared with the mount's first generation.
- **Fix:** It is compared with the saved version, whose content the checkpoint has. The diff also lists touched files.
- **Cost:** None.
- **Not covered:** The checkpoint has no saved version of a merged file inside a Git directory, so that one shows as added.
- **Test:** `TestDiffOfAProposalIsRelativeToWhatItsMountSaved`.
