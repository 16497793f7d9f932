# A checkpoint from after a power loss cannot be resumed on an overlay

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A run committed a file and then changed it back to the content of its base, and the file looks torn after a power loss. `mount --checkpoint` of a later checkpoint exits 75.
- **Cause:** `MarkTornFiles` marks by inode, and the resumed overlay has no file of its own at that path (CP3, CP9).
- **Suggested fix:** Mark such a file by its path.
- **Test:** None yet.
