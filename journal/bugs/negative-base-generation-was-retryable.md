# Python's `put` reported a negative `base_generation` as retryable

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `put(base_generation=-1)` raised `UnavailableError`.
- **Cause:** The client sent the value unchecked, and the field is unsigned.
- **Fix:** The client raises `InvalidArgumentError`.
- **Cost:** None.
- **Test:** `test_put_refuses_a_negative_base_generation`.
