# The rest of a partly merged proposal is `superseded`

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** `merge --checkpoint ID --path a`, and then a merge of another path of that proposal.
- **Symptom:** The second merge exits 1, so a reviewer cannot accept files one by one (W9, CP5). Nothing is lost.
- **Cause:** Each merge is a new copy of the checkpoint, and the copy that may go on ends with its call.
- **Left to try:** A record in storage of the paths that a checkpoint's merges have saved, as a fork has. It has not been tried.
- **Test:** `TestRestOfAPartlyMergedProposalIsSuperseded` in `test/knownbugs`, as an expected failure.
