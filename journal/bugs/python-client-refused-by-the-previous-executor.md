# The Python client could not commit through an executor of the previous release

- **Status:** fixed before a release.
- **Found by:** an independent tester (a model).
- **Symptom:** Every `commit` and `run` raised `InvalidArgumentError` on an executor of 9f07e9e (U1). With `discard_on_failure`, the run's work was discarded.
- **Cause:** The client always sent the new field `acceptTornFiles`, and an executor refuses a JSON request with an unknown field.
- **Fix:** The field is sent only if it is true, as are the other new fields.
- **Cost:** The Python tests build the previous release, so they need a full clone.
- **Test:** `test_previous_release.py`, which makes the client's calls on a cluster of that release.
