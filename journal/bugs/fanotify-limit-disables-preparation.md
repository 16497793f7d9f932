# An executor that started at the limit of fanotify groups never used fanotify

**Found by** `TestClosedFilesAreUploadedBeforeTheCommit`, which timed out while many executors ran on one machine.

**Symptom.** Such an executor prepared no commit, and detected open files by leases, until it was restarted.

**Cause.** A user may have 128 groups by default. The executor kept the first result of `fanotify_init`, also `EMFILE`.

**Fix.** It tries again after `EMFILE`. An executor without mounts takes no group for the preparation.

**Cost.** One failing system call for each check while the limit is reached; not measured.

**Test.** `TestWriterDetectorIsOpenedAgainOnlyAfterEMFILE`.
