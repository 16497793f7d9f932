# A `KeyboardInterrupt` leaves a mount that no exception names

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** The signal arrives while Python's blocking client runs its own code, and is not waiting: 6 of 222 interrupts at random times. The mount's TTL ends it.
- **Cause:** `_run_shielded` catches an interrupt only at its `yield`. One in the loops of `run_blocking` or `execute` abandons the generator.
- **Rejected:** Throwing the interrupt into the generator. It can also be raised inside one, which ends that generator.
- **Failed attempt:** 06918c7 replaced the SIGINT handler outside waits and the work, and called the program's handler later. It was reverted, because an independent tester (a model) found two worse bugs:
  - An interrupt that was deferred past the end of `run` [had no `committed_generation`](interrupted-run-hid-its-commit.md), so a retry could apply the commit twice: 32 of 40 signals sent within 0.3 ms of the last reply.
  - `signal.signal` removed a native handler, such as that of `faulthandler.register`. The `signal` module can neither see nor restore one.

  By the code, a child that another thread forked during the deferral could also ignore SIGINT.
- **Fix:** `MountTracker` follows the calls of `mount` and `run` from outside their generators. After any exception but the client's own, it sends `CancelMount` for each mount that the exception does not name.
  The executor refuses that for changes or an unreported commit, and the exception then names the mount. `__enter__` and `__exit__` repeat a clean-up that was skipped. No signal handler is replaced.
  The tester's load on `run` then had no unnamed mount and no unreported commit in 308 interrupts.
- **Not covered:** A signal in the few instructions that return from `mount`, or that call `__enter__` or `__exit__`, where Python allows no handler. A second signal during the clean-up, outside its waits.
  The asynchronous client is unchanged, because `asyncio.run` turns the first SIGINT into a cancellation.
- **Cost:** One more call after such an interrupt. Not measured.
- **Test:** `test_interrupt_names_or_removes_the_mount`, which raises at each other function entry of the client, after each kind of call.
