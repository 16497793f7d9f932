# A `KeyboardInterrupt` at the start or end of a `with` block leaves an unnamed mount

- **Status:** a limit of Python.
- **Found by:** a developer (a model), as a limit of [an earlier fix](keyboard-interrupt-leaves-a-mount.md).
- **Trigger:** SIGINT arrives in the few instructions that return from Python's `mount`, or call `__enter__` or `__exit__`. A second one during the clean-up can act the same. The exception has no `kept_path`.
- **Cause:** No exception handler of the client covers those instructions (CP13).
- **Why no fix:** Deferring SIGINT was tried and reverted: it hid a run's commit, and removed native signal handlers.
- **Test:** `test_interrupt_at_enter_leaves_an_unnamed_mount` in `clients/python/tests`, as an expected failure.

## Review

A model that did not write the code checked the argument. **It holds, and the attempt was real.** The instructions between a call and the `with` statement belong to the caller, so no handler of a library covers them. The mount keeps its files, and `mounts` lists it.

## Considered since, not built

A generator that is suspended inside a `try` has a handler at its first instruction, and a built-in descriptor could make its `__next__` the `__enter__` method.
That leaves `__exit__`, whose three arguments no generator method takes, and `ExitStack`, which calls the method through the class.
