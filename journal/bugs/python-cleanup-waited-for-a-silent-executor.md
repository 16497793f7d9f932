# Python's clean-up after a cancellation waited for a silent executor

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With a paused executor, a cancelled `async with` ended after 5 s and a cancelled `run` after 10 s. The documents say 2 s.
- **Cause:** Only the clean-up of `mount` probed the executor.
- **Fix:** Every clean-up after a cancellation or an interrupt probes it, and stops waiting once a probe is unanswered for 2 s. Its remaining calls are still sent.
- **Cost:** Up to five probes a second during such a clean-up.
- **Not covered:** A `KeyboardInterrupt` that arrives while the blocking client runs its own code, and is not waiting, can skip the clean-up. The mount's TTL then ends it.
- **Test:** `test_cancellation_does_not_wait_for_a_silent_executor`.
