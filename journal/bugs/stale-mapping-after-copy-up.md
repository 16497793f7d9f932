# A read-only mapping misses writes after a copy-up

- **Status:** open.
- **Found by:** the project's own review.
- **Symptom:** On the overlay backend, a shared read-only mapping of a base file keeps the old bytes after the file is opened for writing and changed. Commits save the new bytes.
- **Cause:** The mapping refers to the lower file, and overlayfs does not move it at the copy-up.
- **Suggested fix:** None is known short of copying every file, which the copy backend does.
- **Test:** `TestReadOnlyMappingMissesWritesAfterCopyUp` in `test/knownbugs`, as an expected failure.
