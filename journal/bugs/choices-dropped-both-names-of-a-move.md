# A rebase with two choices dropped both names of a moved file

- **Found by** an independent tester (a model).
- **Symptom.** Upstream did `mv report final; rmdir old`, and the mount `mv report old/report`. After `rebase --ours report --theirs old`, the file had no name (X24, P1).
- **Cause.** The first choice deleted upstream's name, and nothing checked that the mount's name survived the second.
- **Fix.** The source conflicts if the name that its choice keeps is not in the result.
- **Cost.** One lookup for each resolved move.
- **Test.** `TestChoicesCannotDropBothNamesOfAMovedFile`.
