# An executor skipped a purge that came between two losses

- **Status:** fixed.
- **Found by:** a model that read the code.
- **Symptom:** An executor erases for a purge, and goes down. `declare-lost` loses that purge. At format version 2, another purge finishes at a log index no higher than the lost one's.
  A second override follows before the executor returns. Its cache kept the content of the second purge, and `remaining` did not name it (Q4, Q5).
- **Cause:** Version 2 records only the newest fence index, and none in a purge's record. So `ListPurges` took the second purge for one from before both fences, which the executor had erased.
- **Fix:** At version 2, an executor records the finish index and clock of each purge that it receives in `listed-purges`, and sends them with its polls. Under another fence, storage lists the purges that they lack. No attempt failed.
- **Rejected:** Listing every such purge again. [That erased the last copy of a file](purge-trusted-indexes-of-a-lost-log.md) after a single override.
- **Cost** (not measured): At version 2, one more synced file for each round of purges. Each poll has up to 1,024 entries until the first purge at version 3.
- **Not covered:** An executor that ran an earlier release when it went down has no record, and a storage node of an earlier release ignores it. It reaches back 1,024 purges.
- **Tests:** `TestExecutorErasesAPurgeBetweenTwoOverridesAtVersion2` in `test/purge`, and `TestPurgeBetweenTwoFencesIsListedAtVersion2` in `internal/storage/state`.
