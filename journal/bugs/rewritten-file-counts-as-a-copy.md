# A file that a rebase or resume wrote counted as a copy

- **Status:** fixed. No release has it.
- **Found by:** a tester, which is a model, in a recorded load.
- **Symptom:** A rebase brought `b`, with the content of `a`. The run deleted `a`, and another commit edited `b`. The commit exited 3 for `b`, which the run had never touched.
- **Cause:** An unchanged entry with another inode than the saved one counted as [replaced by an equal file](move-over-an-equal-file-is-lost.md). A rebase that advances a time, a resume and a copy-up all give a new inode.
- **Fix:** Such a file is a copy only if it also has the time or the inode of the deleted source. A move retains both.
- **Rejected:** Storing the inodes of the files that the executor writes. A rebase would need another scan and write, after it has published the mount.
- **Not covered:** Two files with equal content and equal times still conflict after a rebase or resume, as [a touched file](equal-content-counts-as-a-move.md) does.
- **Test:** `TestFileThatTheExecutorRewroteIsNoCopy` in `test/writeback`.
