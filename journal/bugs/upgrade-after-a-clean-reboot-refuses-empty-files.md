# A mount from before a clean reboot is `base_damaged` after an upgrade

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** An earlier release recovered the mount after a reboot, or stopped for it, and it has an uncommitted empty file from before that.
- **Cause:** Earlier releases record a clean reboot and a power loss alike. It came with [the stricter check](torn-uncommitted-edit-is-committed.md).
- **Suggested fix:** None: accepting those files would also commit torn ones.
- **Test:** `TestUpgradeAfterACleanRebootRefusesAnEmptyFile` in `test/fault`, as an expected failure.

The check of single files is now [a fence of the whole mount](../shutdown-digest.md). This refusal stays on purpose, because no record shows that the files are whole.
