# The replay of a merge without changes deleted an unmerged proposal

- **Status:** closed. Found by a tester (a model), before any release had proposals.

**Symptom.** `merge --checkpoint C --path X --request-id KEY` found no change at `X`. The merge of all of `C` with the same key then exited 0 with `replayed: true`, saved nothing, and deleted `C`.

**Cause.** The paths were among the request's arguments, and storage records no arguments for a commit without changes, so that `run -- true` can take any key.

**Fix.** A merge of some paths has a description of its own, which storage always compares. The repeat is `invalid_argument`.

**Not covered.** After a `put` or a `merge --path` that changed nothing, the same key with another path is replayed with `changed: false`, in place of `invalid_argument`. Nothing is deleted. That was [fixed later](reused-key-of-an-unchanged-put-exits-0.md).

**Test.** `TestProposals/EmptyPart`.
