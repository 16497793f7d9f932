# Tags count in no quota

- **Status:** fixed, from format version 5.
- **Symptom:** Under a quota of 1 byte, a token with `write` added 30 tags of about 240 bytes, and the usage stayed at 149 bytes. Each fork also copied up to a megabyte of path rules. Nothing is lost.
- **Cause:** `metadata_bytes` had only the rows and generation records that a commit writes.
- **Fix:** A tag counts in its generation's record, and a ninth byte in its value tells it from an earlier one. The workspace's record has the sizes of its labels and rules.
  Labels count from their next change, and rules from the next write of that record, so no migration is needed.
- **Cost:** `tag` is refused at the limit of bytes.
- **Request IDs:** The result of a request ID stays for the retention, also that of a refusal or of a commit without changes. Each prefix now sums those, and they may take what its quota has left, and 256 MiB more.
  Beyond that such a call is `limit_exceeded`, and takes no ID. Adding them to the usage was rejected: no deletion reduces them, and they would refuse commits that fit.
  The record by which an executor repeats a call still stays for the retention. Only `--token-call-rate` bounds those.
- **Tests:** `TestTagsCountSinceVersion5`, `TestRulesAndLabelsCountInEachFork`, `TestResultsWithoutAGenerationAreBoundedByTheQuotaSinceVersion5` and `TestQuotaBoundsTags`.
