# A `KeyboardInterrupt` leaves a mount that no exception names

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** The signal arrives while Python's blocking client runs its own code, and is not waiting: 6 of 222 interrupts at random times. The mount's TTL ends it.
- **Cause:** `_run_shielded` catches an interrupt only at its `yield`. One in the loops of `run_blocking` or `execute` abandons the generator.
- **Suggested fix:** Throw the interrupt into the generator. No fix was tried.
- **Test:** `test_keyboard_interrupt_names_or_removes_the_mount` in `clients/python/tests/test_known_bugs.py`, as an expected failure.
