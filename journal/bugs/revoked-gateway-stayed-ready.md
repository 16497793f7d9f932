# A revoked gateway stayed ready

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** It passed `/readyz` while every call was `permission_denied`, so a proxy kept sending it calls.
- **Cause:** Only the executor's readiness included the result of its heartbeat.
- **Fix:** The gateway makes the same check.
- **Test:** `TestRevokedGatewayIsNotReady`.
