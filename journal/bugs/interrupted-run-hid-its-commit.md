# An interrupted Python `run` did not report its commit

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** SIGINT within 0.3 ms of the last reply gave a `KeyboardInterrupt` without `committed_generation`, in 32 of 40 runs.
- **Cause:** [The deferral of SIGINT](keyboard-interrupt-leaves-a-mount.md) raised it after the operation. Without the deferral, 4 of 40 were raised while the renewals stopped, after the run's exception handler.
- **Fix:** The deferral is reverted, and an exception from stopping the renewals gets `committed_generation` and `kept_path`. All of 120 such runs then reported their commit.
- **Cost:** The bug that the deferral had fixed needed another fix.
- **Not covered:** A signal in the few instructions that return the result to the caller. A request ID makes a retry safe.
- **Test:** `clients/python/tests/test_interrupts.py`.
