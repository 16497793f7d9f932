# The search for edited and moved files outlasted a commit's timeout

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A run deleted 2,000 files named `index.js` and created 60 excluded ones. Its commit timed out. With 2,000 lines in each deleted file and 10,000 in each new one, it took 102 s.
- **Cause:** For each pair of a deleted and a new file, the search read the new one again, and indexed the deleted one's lines again.
- **Fix:** It reads each file once, and looks each deleted file's lines up in one index of all candidates. The same files match. That commit took 3.6 s (one run each, on a loaded machine).
- **Rejected:** A bound on the deleted files would leave moved files unsaved.
- **Second fix:** The search ignored the end of its call, because reads from the cache do. It now checks that for each deleted file (`TestSimilaritySearchEndsWithItsContext`).
- **Not covered:** A line, prefix or suffix that all files share is still counted for each pair, in memory. Deleting 2,000 files of 220 KB beside 60 near-equal excluded ones of their stem
  took over 120 s (one run, 32 cores at a load above 100). In a profile of its first 20 s, 43% went to `countSharedEndBytes`, and 53% to indexing and comparing lines.
- **Cost:** The search holds up to 64 samples of 256 KiB, and 16 bytes for each of their distinct lines. Lines are compared by 64-bit hashes.
- **Test:** `TestSimilaritySearchDoesNotReadFilesForEachPair` in `internal/executor/writeback`.
