# A read-only mapping shows old bytes

- **Status:** open.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** On the overlay backend, a file is mapped before its first open for writing.
- **Cause:** The mapping refers to the lower file, and overlayfs does not move it at the copy-up. Commits save the new bytes.
- **Suggested fix:** None is known short of copying every file, which the copy backend does.
- **Test:** `TestReadOnlyMappingMissesWritesAfterCopyUp` in `test/knownbugs`, as an expected failure.
