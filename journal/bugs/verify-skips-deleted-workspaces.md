# `verify` passes over damage in a deleted workspace

- **Status:** open.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** `undelete` can still recover the workspace, and only the scrubber reads its packs.
- **Cause:** `verify` lists only live workspaces (N14).
- **Suggested fix:** Also check the workspaces that can be recovered.
- **Test:** `TestVerifySkipsADeletedWorkspace` in `test/knownbugs`, as an expected failure.
