# A caller got the capabilities of an executor of its own user

- **Found by** a model that examined the first release's recorded caveats.
- **Symptom.** An executor ran as user 2001 with `CAP_DAC_OVERRIDE`. For a caller of that user without capabilities, `create --from` saved root's directory of mode 0700, and `mount` made a directory in it (T7, T8).
  Callers of other users were refused.
- **Cause.** `Credentials.run` took equal user IDs for equal permissions.
- **Fix.** It suspends `CAP_DAC_OVERRIDE`, `CAP_DAC_READ_SEARCH` and `CAP_FOWNER` on its thread while it acts for such a caller.
- **Cost.** One `capget` for each such call. Not measured.
- **Test.** `TestCallerGetsNoCapabilityOfTheExecutor`.
