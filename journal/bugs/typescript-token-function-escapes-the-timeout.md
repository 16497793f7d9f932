# `timeoutMs` and `signal` did not bound all of a TypeScript call

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A call waited for the `token` function without a bound, and passed its error on as it was. After a lost acknowledgement, each call on that mount could take 5 s, also with an aborted signal.
- **Cause:** The timer started after the token, and the repeat of the acknowledgement had the options of a clean-up.
- **Fix:** Both run under the call's timeout and signal. A failure of the function is `unavailable`, with the `cause`.
- **Cost:** None.
- **Test:** `client.test.js`.
