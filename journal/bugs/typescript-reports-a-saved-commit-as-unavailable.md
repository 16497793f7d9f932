# TypeScript reported a saved commit as `unavailable`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Of two concurrent calls with one `Snapws-Request-Id` in `headers`, the first was retryable after a lost reply.
- **Cause:** The client found a call's state by that header, so the second replaced the first.
- **Fix:** It uses a key of its own, which the agent removes before it sends the request. A header that the client sets also replaces one that differs in case.
- **Cost:** None.
- **Test:** `client.test.js`.
