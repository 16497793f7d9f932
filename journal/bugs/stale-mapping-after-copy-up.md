# A read-only mapping shows old bytes

- **Status:** a limit of overlayfs.
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** On the overlay backend, a file is mapped before its first open for writing.
- **Cause:** The mapping refers to the lower file, and overlayfs does not move it at the copy-up. Commits save the new bytes.
- **Why no fix:** `mmap` binds the mapping to the lower inode's pages, and no system call rebinds another process's mapping. Those pages are shared by all mounts of the image, so a write cannot go to them (M1).
  So a mapping sees a later write only if the copy-up precedes the `mmap`. Nothing tells then which files will be written, so every mapped file, such as each library that a run loads, would have to be copied first.
  overlayfs has no option for that. A process that intercepted each `open` would make reads depend on the executor (M3), and count them against the size limit. Copying all files at the mount is the copy backend.
- **Avoid it** by opening the file for writing before mapping it, or with the copy backend.
- **Test:** `TestReadOnlyMappingMissesWritesAfterCopyUp` in `test/knownbugs`, as an expected failure.

## Review

A model that did not write the code checked the argument. **It holds.** Only a copy-up before each `mmap` would help, and that needs a process on the read path or a copy of every file, which is the copy backend.
