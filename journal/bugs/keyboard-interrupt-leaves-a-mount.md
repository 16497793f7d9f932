# A `KeyboardInterrupt` leaves a mount that no exception names

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** The signal arrives while Python's blocking client runs its own code, and is not waiting: 6 of 222 interrupts at random times. The mount's TTL ends it.
- **Cause:** `_run_shielded` catches an interrupt only at its `yield`. One in the loops of `run_blocking` or `execute` abandons the generator.
- **Rejected:** Throwing the interrupt into the generator. It can also be raised inside one, which ends that generator.
- **Failed attempt:** 06918c7 replaced the SIGINT handler outside waits and the work, and called the program's handler later. It was reverted, because an independent tester (a model) found two worse bugs:
  - An interrupt that was deferred past the end of `run` [had no `committed_generation`](interrupted-run-hid-its-commit.md), so a retry could apply the commit twice: 32 of 40 signals sent within 0.3 ms of the last reply.
  - `signal.signal` removed a native handler, such as that of `faulthandler.register`. The `signal` module can neither see nor restore one.

  By the code, a child that another thread forked during the deferral could also ignore SIGINT.
- **Suggested fix:** Run the operation's generator in another thread, where Python runs no signal handler.
- **Test:** `test_keyboard_interrupt_names_or_removes_the_mount` in `clients/python/tests/test_known_bugs.py`, as an expected failure.
