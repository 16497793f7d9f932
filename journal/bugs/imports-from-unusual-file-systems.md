# Imports from FUSE or network file systems saved wrong content or failed

**Found by** an independent tester (a model).

**Symptom.** If two source files had equal inode numbers, sizes and times, `create --from` exited 0 with one file's content under both names. A source that returned `EINTR` gave `internal`.

**Cause.** The scanner's stat cache was keyed without the path, and its calls through `x/sys/unix` did not repeat after `EINTR`.

**Fix.** An import takes a cached file only for the path that it was read from, and the scanner repeats interrupted calls.

**Cost.** An import hashes a file with several hard links once for each; not measured.

**Tests.** `TestImportSeparatesFilesWithOneInodeNumber`, `TestImportRepeatsAnInterruptedCall`.
