# A Python run reported the commit of a block inside its work

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A run that saved nothing raised with the `committed_generation` of a `with` block on another workspace.
- **Cause:** The run set that attribute only after its own commit, and never cleared it.
- **Fix:** An exception of the work loses the attribute, and keeps the generation in a note. A new `kept_path` also clears the inner mount's `kept_until`.
- **Cost:** None.
- **Test:** `test_commit_of_a_nested_block_is_not_that_of_the_run`.
