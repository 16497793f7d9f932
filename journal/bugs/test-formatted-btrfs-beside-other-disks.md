# A power-loss test could not format its Btrfs disk

- **Status:** fixed.
- **Found by:** a developer (a model), once, on a heavily loaded machine.
- **Symptom:** `mkfs.btrfs` failed in `newDiskFixture` with "cannot check mount status".
- **Cause:** The harness was wrong. `mkfs.btrfs` inspects every loop device in the mount table, also with `-f`, while parallel tests detach theirs and shut their file systems down. Which of those it met is not known.
- **Fix:** Each image is formatted before its test becomes parallel, when no other test of the mount namespace runs.
- **Cost:** The disks are formatted one after another.
- **Test:** None; the failure was not reproduced.
