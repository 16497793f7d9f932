# Tags count in no quota

**Symptom.** Under a quota of 1 byte, a token with `write` added 30 tags of about 240 bytes, and the usage stayed at 149 bytes. Nothing is lost.
By reading the code, labels, path rules and the results of request IDs are not counted either.

| record | bound |
| --- | --- |
| tags | 256 for each generation, so about 130 KB, and a generation counts as about 200 bytes |
| labels, path rules | 16 KiB and 256 globs of each kind, for each workspace. They need `admin`, and a fork copies the rules. |
| results of request IDs | the token's call rate, for the retention |

**Cause.** `metadata_bytes` has the rows and generation records that a commit writes. `setTag` and the others neither add to it nor check the quota.

**Why it is open.** Counting them changes how the log is applied, and each needs a mark that tells a counted record from one of an earlier version.

**Test.** The expected failure `TestQuotaBoundsTags`.
