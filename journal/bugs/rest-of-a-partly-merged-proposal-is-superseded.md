# The rest of a partly merged proposal was `superseded`

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Trigger:** `merge --checkpoint ID --path a`, and then a merge of another path of that proposal.
- **Symptom:** The second merge exits 1, so a reviewer cannot accept files one by one (W9, CP5). Nothing is lost.
- **Cause:** Each merge is a new copy of the checkpoint, and the copy that may go on ends with its call.
- **Fix:** A merge with `--path` also names a change set that derives from the checkpoint's ID. The next one asks storage which of the checkpoint's changes that set has saved. If it selects none of those paths, the last such generation is its epoch.
  Storage accepted that generation only because no other copy had come first, and still refuses the new merge if one has come since. A merge with `--accept-superseded` names no such set, because it proves nothing.
- **Second fix:** A tester showed that the first version ignored directories. A later merge with `--merge` created a directory again that another commit had moved away, or repeated a directory's deletion.
  The new directories above the merged paths now count as saved, and a selected directory counts as a file does.
- **Rejected:** A record in storage for each path, which needs a new format. Accepting every partial merge as `--accept-superseded` does would save the work of a copy that renamed it twice.
- **Not covered:** A merge without `--path` after a partial one, and the loser of two concurrent partial merges, are `superseded`. A repeat of the latter succeeds. [Other refusals remain.](partial-merges-conflict-with-each-other.md)
- **Cost:** A partial merge makes one read for each 1,024 changes of the checkpoint, and two at least.
- **Test:** `TestPartialMergesOfAProposalAreOneCopy` and `TestLaterPartialMergeUndoesNoChangeOfADirectory` in `test/writeback`.
