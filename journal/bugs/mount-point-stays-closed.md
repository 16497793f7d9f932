# A mount point stays inaccessible after the executor's disk is lost

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** An overlay was mounted on another user's directory, and the machine restarts without the executor's data directory. That directory keeps the mode 01000.
- **Cause:** Only the mount's record had the earlier mode. It came with [closing the directory](unrecovered-mount-is-empty.md).
- **Suggested fix:** Keep the earlier mode in an attribute of the directory.
- **Test:** None yet.
