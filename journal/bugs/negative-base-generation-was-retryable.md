# Python's `put` reported a negative `base_generation` as retryable

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `put(base_generation=-1)` raised `UnavailableError`.
- **Cause:** The client sent the value unchecked, and the field is unsigned.
- **Fix:** The client raises `InvalidArgumentError` for anything but an unsigned 64-bit `int`.
- **Cost:** None.
- **Test:** `test_put_refuses_an_invalid_base_generation`.
