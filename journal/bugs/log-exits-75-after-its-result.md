# `log` exits 75 after its whole result

- **Status:** open, and not reproduced.
- **Found by:** a tester, which is a model, once in a recorded load of 16,395 calls.
- **Symptom:** `log --json --timeout 1s`, through a gateway, printed its whole result and exited 75 without an error object (A1).
- **Cause:** Unknown. The process took 2.1 s, so its timeout probably expired while it wrote the result.
- **Test:** None.
