# `log` exits 75 after its whole result

- **Status:** fixed. The cause gives this symptom in a test; the load was not repeated.
- **Found by:** a tester, which is a model, once in a recorded load of 16,395 calls.
- **Symptom:** `log --json --timeout 1s`, through a gateway, printed its whole result and exited 75 without an error object (A1).
- **Cause:** After its timeout, a command gave up on its write as soon as the pipe was full, which it also is while its reader keeps up, and just after the last byte. The abandoned write went on until the process exited, and no error object followed it.
- **Fix:** With `--timeout`, the last 4 KiB are written only once they fit, and only if the command has not given up. Once they are under way, it waits another second. So an output that is reported as incomplete lacks its end.
- **Cost:** One `poll` for each write with `--timeout`.
- **Test:** `TestOutputThatIsReportedAsIncompleteLacksItsEnd` in `internal/cli`.
