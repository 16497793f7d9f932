# TypeScript's `watch` waited forever after its gateway lost power

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Without a FIN or RST, the iterator neither yielded nor threw.
- **Cause:** Node's agent turns on TCP keepalive for a TLS socket only when its first request has ended.
- **Fix:** The client turns it on at the connection's start, with 10 s.
- **Cost:** None.
- **Test:** `TestFirstCallOfAConnectionHasTCPKeepalive` in `test/conformance`.
