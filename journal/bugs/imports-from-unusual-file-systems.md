# Imports from FUSE or network file systems save wrong content or fail

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** If two source files have equal inode numbers, sizes and times, `create --from` exits 0 with one file's content under both names. A source that returns `EINTR` gives `internal`.
- **Cause:** The scanner's stat cache is keyed without the path, and its calls through `x/sys/unix` do not repeat after `EINTR`.
- **Suggested fix:** Add the path to an import's cache key, and repeat interrupted calls.
- **Test:** `TestImportConfusesFilesWithOneInodeNumber`, `TestImportFailsOnEINTR` in `test/knownbugs`, as an expected failure.
