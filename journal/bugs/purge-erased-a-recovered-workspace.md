# `delete --purge` erased a workspace that was recovered meanwhile

- **Found by** an independent tester (a model).
- **Symptom.** `delete WS --purge` and `undelete WS --as kept` both exited 0, and `kept` was gone.
- **Cause.** The purge resolved the name in a read, and its log entry named only the ID.
- **Fix.** The entry has the name too, and is `not_found` if the workspace has another.
- **Cost.** None.
- **Test.** `TestPurgeSparesAWorkspaceThatWasRecoveredUnderAnotherName`.
