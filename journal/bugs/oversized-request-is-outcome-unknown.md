# TypeScript reported a request above the size limit as `outcome_unknown`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A caller that followed the manual repeated it forever.
- **Cause:** Connect refuses such a request itself, without the `Error` detail. Go and Python knew that.
- **Fix:** TypeScript maps that response to `limit_exceeded` too.
- **Cost:** None.
- **Test:** `TestResults/gateway/oversized` in `test/conformance`.
