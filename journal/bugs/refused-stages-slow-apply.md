# Each refused staged commit made later ones slower to apply

- **Found by** an independent tester (a model).
- **Symptom.** After 600 refusals of a commit of 1,100 files, applying it took 340 ms instead of 25 ms.
- **Cause.** A lookup steps over the rows of aborted stages. They stayed until the next full pass, 21 hours by default, and once deleted, until the memtable of 64 MiB was full.
- **Fix.** From format version 2, 16 aborted stages that left rows make a full pass due at once. That pass prunes up to 8,192 keys with each entry. A node flushes its state after 16,384 deletions.
  Over 750 refusals on a busy machine, the medians of 30 then stayed between 30 and 54 ms.
- **Failed attempts.** With the early pass alone, the cost still grew from 27 to 182 ms: at 256 keys for each entry, the pass fell behind. With the flush added, it grew from 42 to 223 ms.
  With the longer entries and no flush, the pass kept up, but the cost rose and fell with a period of about 240 refusals.
- **Cost** (not measured). One scan of the workspace for 16 such stages, off the log. Its entries are up to 32 times as long as other passes', and collection causes more, smaller flushes.
- **Tests.** `TestRefusedStagesMakeAFullPassDue`, `TestPruningTakesFewerEntriesThanTheRefusedStages`, `TestDeletedRowsLeaveTheMemtable`.
