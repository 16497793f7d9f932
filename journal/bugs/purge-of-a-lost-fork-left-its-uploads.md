# The purge of a lost fork left its mount's uploads in another cell

- **Status:** fixed, with format version 5.
- **Found by:** the purge model on three real cells, in one of its first four histories.
- **Trigger:** A commit uploads a file and conflicts, and `commit --to-fork` saves it in another cell. That cell is restored from an earlier backup, and the fork's name is purged.
- **Symptom:** `remaining` was empty while a pack of the source's cell had the content.
- **Cause:** Only the fork's ancestry said that its source may have uploads, and the restore lost it.
- **Fix:** Before such a commit, the source's cell records the fork's name as a child with uploads. After a loss, a purge matches records by name, and now erases in the sources of all that match.
- **Rejected:** Erasing the uploads of every workspace for an unknown name. It would rewrite packs in the whole deployment for a typing error, and miss a name that was used again.
- **Cost:** One log entry in the source's cell for each `commit --to-fork` into another cell. The record stays for the retention, and at least 7 days.
- **Tests:** `TestPurgeOfALostForkErasesWhatItsMountUploadedToAnotherCell`, and `TestEmptyRemainingMeansThatNoFileOfThreeCellsHasTheContent` with `-seeds 2`.
