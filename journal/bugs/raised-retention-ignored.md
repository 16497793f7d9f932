# A raised retention did not protect a generation whose successor was collected

- **Found by** an independent tester (a model).
- **Symptom.** A pinned generation that was superseded seconds ago was collected under a retention of 7 days.
- **Cause.** The time at which it was superseded came from the next generation's record, and a missing one counted as long ago.
- **Fix.** At format version 2, expiring a generation copies its clock to its predecessor.
- **Cost.** One write for each expired generation whose predecessor stays.
- **Test.** "a raised retention keeps a generation whose successor was collected" in `testdata/scripts/history.txt`.
