# Each refused staged commit made later ones slower to apply

- **Found by** an independent tester (a model).
- **Symptom.** After 600 refusals of a commit of 1,100 files, applying it took 340 ms instead of 25 ms.
- **Cause.** A lookup steps over the rows of aborted stages, which stayed until the next full pass: 21 hours by default.
- **Fix.** At format version 2, 16 aborted stages that left rows make a full pass due at once.
- **Cost** (not measured). One scan of the workspace for 16 such stages, off the log.
- **Test.** `TestRefusedStagesMakeAFullPassDue`.
