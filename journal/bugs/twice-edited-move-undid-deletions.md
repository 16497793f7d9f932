# A merge of a file that both sides moved and edited undid committed deletions

- **Found by** an independent tester (a model).
- **Symptom.** Two runs do `mv a.log b.log`. One commits a redaction, and the other appends. The merge exited 0 with the redacted line back (X14, X15, P1). With `--path b.log`, a union repeated every line.
- **Cause.** The files merged with an empty ancestor. The check for a move ran only under `union`, and needed a common line. With `--path`, the merge did not read the source's entry in the head.
- **Fix.** In every mode, two new files conflict if both sides deleted a non-empty file. So does an existing file to which both added one new line, or that has the deleted file's inode, or its content and time. A commit with `--path` reads all of upstream's changes before it merges two new files.
- **Failed attempt.** Exempting a source whose content one side still has missed the backup of `sed -i.bak`. That version also missed existing targets, and made two moves onto empty files merge wrongly. A second tester found these. Exempting a source that both sides moved unchanged to one name took a common `draft.bak` or `done/draft` for the move, as a third tester showed.
- **Cost.** Two runs that delete or move one unrelated file, and create one log or add one new line to it, now [conflict under `union`](common-deletion-blocks-a-union.md). The additional read is not measured.
- **Limits.** Edits that share no line [still merge in an existing file](union-in-an-existing-file-undoes-a-redaction.md).
- **Tests.** `TestMoveThatBothSidesEditedConflicts`, `TestMergeOfAMoveRestoresNoDeletedLine`, `TestCommitOfAMoveTargetAloneRepeatsNoLine`.
