# A removed key stayed valid after a JWKS server had hung

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** A healthy server took over the address, and replaced the key. 15 minutes later the old key was still accepted, and the new one was not.

**Cause.** A timeout resets only an HTTP/2 stream, so every refresh used the hung connection again.

**Fix.** Each fetch has its own connection.

**Cost.** One handshake a minute.

**Test.** `TestEachFetchOfTheKeySetHasItsOwnConnection`.
