# A flipped bit in a backup's record restored an empty cluster

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** `cluster bootstrap` exited 0, no workspace was listed, and `verify` found no problem.
- **Cause:** The record had no checksum. Unknown keys were discarded, and an object whose name was not a page's was skipped.
- **Fix:** Records have a checksum. One of the first release must have only known keys and well-formed names, and every record's log index must equal that of its pages.
- **Cost:** A record that was edited or reformatted is refused.
- **Tests:** `TestEveryFlippedBitOfARecordIsRefused`, `TestDamagedRecordOfTheFirstReleaseDoesNotRestore`.
- **A flipped `format_version`** in a record without a checksum passed for a newer format, and stopped `backup list` and `backup create`. Only version 1 may now lack a checksum,
  so such a record counts as damaged. `TestFlippedVersionOfARecordWithoutAChecksumIsDamage` shows it.
