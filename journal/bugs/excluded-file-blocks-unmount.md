# An excluded file past a limit blocked `unmount`

- **Found by** an independent tester (a model).
- **Symptom.** With a sparse file of 200 GiB in an excluded directory, `commit` succeeded and `unmount` gave `limit_exceeded`.
- **Cause.** The unmount's capture knew nothing of the exclude rules.
- **Fix.** It captures as a commit does. An expiry that compares the mount with its checkpoint still captures everything.
- **Cost.** None: it no longer hashes excluded files.
- **Test.** `TestExcludedFileAboveTheLimitDoesNotBlockUnmount`.
