# Python's `run` did not execute a generator function

- **Status:** fixed.
- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** The run succeeded with `changed=False`, and used up its request ID.
- **Cause:** Calling such a function only creates its generator.
- **Fix:** It raises `TypeError`.
- **Cost:** None.
- **Test:** `test_generator_function_is_refused`.
