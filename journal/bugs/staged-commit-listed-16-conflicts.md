# A refused staged commit listed only 16 conflicts

- **Found by** an independent tester (a model).
- **Symptom.** A direct commit changed 100 paths of a commit that was being published, whose refusal listed 16.
- **Cause.** Direct commits added conflicts to a stage under a smaller bound of their own.
- **Fix.** At format version 2 the bound is that of every refusal.
- **Cost.** The record of a stage that will be refused can grow to about 512 KiB.
- **Test.** `TestStageListsEveryConflictWithADirectCommit`.
