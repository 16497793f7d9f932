# An executor could list a pack that stopped repair and backups

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** After one request with a chunk count of 0, `backup create` exited 1 and an emptied node never became ready.
- **Cause:** Apply checks less than readers do, and the leader read a pack's index only if the commit needed one of its chunks.
- **Fix:** The leader parses each record and reads each new pack's index. The index cache is keyed by the whole layout, so an entry cannot vouch for another record. Scans skip a record that the first release accepted.
- **Cost:** An index is read again after its pack is re-encoded; not measured.
- **Tests:** `TestLeaderProposesNoRecordThatReadersRefuse`, `TestCheckUploadedPacksRefusesARecordThatDiffersFromItsUpload`, `TestInvalidRecordStopsNoScan`.
