# A rebase brought back a file that the run had deleted

**Found by** the developer (a model) who fixed the related bug.

**Symptom.** A copy committed a new file, its executor restarted from an older data directory, and the run deleted the file. `rebase` exited 0, and the file was back.

**Cause.** The older commit state lacks the commit, so the file's absence was no change.

**Fix.** In a rebase of a copy, each file or directory of a forgotten commit that the mount shows in its earlier state is a conflict, which only `--theirs` decides.

**Cost.** One more request to storage in a copy's first rebase after a restart; not measured.

**Test.** `TestOlderDataDirectoryDoesNotHideADeletion`.
