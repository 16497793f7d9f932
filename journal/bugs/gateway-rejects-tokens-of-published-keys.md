# Ordinary forms of a JWKS were rejected without a cause

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** Valid tokens were rejected if the key had no `kid` or its platform's own, base64 padding, a short coordinate or a malformed `x5t`, or if the file had a byte order mark.

**Cause.** The parser follows the RFCs strictly, and its errors were dropped. `token issue` always names the thumbprint.

**Fix.** Keys are normalized first, and a skipped one is logged. A token's `kid` also matches a key's thumbprint, and a key without one. A token whose own `alg` is `Ed25519` is still rejected, with that cause.

**Cost.** None.

**Test.** `TestPublishedFormsOfAKeyAreAccepted`.
