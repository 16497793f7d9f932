# Tags count in no quota

- **Status:** fixed for tags, labels and path rules, from format version 5. Open for the results of request IDs.
- **Symptom:** Under a quota of 1 byte, a token with `write` added 30 tags of about 240 bytes, and the usage stayed at 149 bytes. Each fork also copied up to a megabyte of path rules. Nothing is lost.
- **Cause:** `metadata_bytes` had only the rows and generation records that a commit writes.
- **Fix:** A tag counts in its generation's record, and a ninth byte in its value tells it from an earlier one. The workspace's record has the sizes of its labels and rules.
  Labels count from their next change, and rules from the next write of that record, so no migration is needed.
- **Cost:** `tag` is refused at the limit of bytes.
- **What is open:** The result of a request ID stays for the retention, also that of a call which changes nothing. Only the token's call rate bounds those.
  Counting them would refuse the commits without changes that a tenant at its limit can make today.
- **Tests:** `TestTagsCountSinceVersion5`, `TestRulesAndLabelsCountInEachFork`, and `TestQuotaBoundsTags`, which has the expected failure for request IDs.
