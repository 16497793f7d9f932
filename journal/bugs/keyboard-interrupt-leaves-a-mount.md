# A `KeyboardInterrupt` left a mount that no exception named

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The signal arrived while Python's blocking client ran its own code, and was not waiting: 6 of 222 interrupts at random times left a mount.
- **Cause:** An operation cleans up only after an exception at a `yield`. One in the loops of `run_blocking` or `execute` abandoned the generator.
- **Rejected:** Throwing the interrupt into the generator. It can also be raised inside one, which ends that generator.
- **Fix:** `mount`, `run` and a `with` block's entry and exit record SIGINT, and call the program's handler at the next wait, before the work, or at the operation's end.
  The program's handler is installed during waits and the work. An interrupt after a finished `mount` has its path as `kept_path`.
- **Cost:** Two `sigaction` calls for each wait of those operations in the main thread. SIGINT does not interrupt their progress callback.
- **Not covered:** A signal at the first instruction of `Mount.__enter__` or `__exit__`, which precedes any `try`, or as `mount` returns. An exception from another signal's handler.
- **Test:** `clients/python/tests/test_interrupts.py`.
  An independent review (by a model) added the point that the expected failure had used: the end of an operation's generator.
