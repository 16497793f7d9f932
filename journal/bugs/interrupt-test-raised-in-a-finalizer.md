# The Python interrupt test could end early

- **Found by** a model, which repeated the test on overloaded cores.
- **Symptom.** In 1 of 12 runs, `test_interrupt_names_or_removes_the_mount` raised its `KeyboardInterrupt` in a generator's finalizer. Python ignores that exception, so the test's loop ended. Within the first 50 entries, that would fail the test.
- **Cause** (inferred). The test collected garbage once, and the collector could run again during a traced call.
- **Fix.** The collector is disabled during each traced call. The product is unchanged.
- **Cost.** None.
