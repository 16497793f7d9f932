# The merge of a checkpoint saved keyed work twice

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A keyed commit exited 76, a rerun with that key saved the work, and `merge --checkpoint` of the first mount saved it again.
- **Cause:** The merge took only the preconditions of the mount's open request, and dropped its key.
- **Fix:** The merge inherits the request as a resumed mount does, and commits under its key. A replay does not delete a proposal. A command has one key, so a merge with another `--request-id` is refused.
  Taking the open key first and then committing under the merge's own would lose the work if the merge failed in between.
- **Cost:** One lookup for such a checkpoint.
- **Test:** `TestResultsWithoutAnAttempt`, in both orders.
