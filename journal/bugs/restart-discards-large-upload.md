# A rolling restart failed a large commit

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** A commit of 128 MiB uploaded everything four times, and exited 75.
- **Cause:** A restart voids a node's receipts, because its disk may have been replaced. The executor then began again from the first byte.
- **Fix:** At the end of an upload, the client asks each holder that has restarted to confirm its files, and gets receipts of the new boot. A restart between that and the log entry still repeats the upload.
- **Rejected:** renewing the receipts on the leader. A repeated request is recognized by the hash of its operation, which would change.
- **Cost:** One small request for each shard of a restarted holder.
- **Tests:** `TestUploadRenewsTheReceiptsOfARestartedHolder`.
