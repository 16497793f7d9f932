# A timed-out run names a `kept_path` that is then removed

- **Status:** open. Release 6d97976 did not have it.
- **Found by:** a developer, in 2 of 31 runs with `--timeout 300ms`, and a tester, eight times in a recorded load. Both are models.
- **Symptom:** `kept_path` names a mount that is `not_found` a moment later (A11). 500 further runs showed no lost work.
- **Cause:** The command [stops waiting for its unmount](../cleanup-within-the-timeout.md) at `--timeout`, and the executor then completes it. That unmount refuses a mount with unsaved changes.
- **Left to try:** A result that tells a kept mount from one whose unmount is pending. It has not been tried.
- **Test:** None. The symptom needs a deadline between a request and its response, and no deterministic test of that was written.
