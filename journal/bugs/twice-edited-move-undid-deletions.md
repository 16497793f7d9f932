# A merge of a file that both sides moved and edited undid committed deletions

- **Found by** an independent tester (a model).
- **Symptom.** Two runs do `mv a.log b.log`. One commits a redaction, and the other appends. The merge exited 0 with the redacted line back (X14, X15, P1). With `--path b.log`, a union repeated every line.
- **Cause.** The files merged with an empty ancestor. The check for a move ran only under `union`, and needed a common line. With `--path`, the merge did not read the source's entry in the head.
- **Fix.** In every mode, two new files conflict if both sides deleted a file and neither has its content at a new path. A commit with `--path` reads all of upstream's changes before it merges two new files.
- **Cost.** Two runs that delete one unrelated file and create one log now conflict under `union`. The additional read is not measured.
- **Tests.** `TestMoveThatBothSidesEditedConflicts`, `TestCommitOfAMoveTargetAloneRepeatsNoLine`.
