# Deleted paths made a workspace unmountable

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** With about 13 million deleted paths in the retained history of 80,000 files, `mount`, `rebase`, `export` and `ls --recursive` always exited 75.
- **Cause:** A scan passes every path that has a row, and sent nothing meanwhile. The reader gave up after 10 s, and the scan went on. Even a difference of adjacent generations scanned, because its estimate counted only live entries. `log --path` read a whole history in one call.
- **Fix:** A scan sends a page for each 32,768 paths, which also ends it once its reader has left. A difference switches to the change lists when the scan has cost as much as they would. A page of `log --path` ends after a bounded number of steps.
- **Cost:** A whole manifest still costs time for each retained deleted path. Skipping the descendants of an absent directory would hide the orphans that `restore` repairs.
- **Tests:** `TestScansOfDeletedPathsShowProgressOrAreAvoided`, `TestLogOfAPathReadsABoundedPartOfTheHistory`.
