# A mistyped `cluster issue` kept a member's machine from being replaced

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** After an identity was issued with a live member's address, `cluster renew` wrote a list without that member into its own directory, and a replacement did not start.
- **Cause:** The CA's list holds one node for each address, and a renewal copied it to every node.
- **Fix:** A renewal keeps a node's own entry.
- **Rejected:** refusing the address. The replacement of a removed node may use it, and the CA does not learn of removals.
- **Cost:** None.
- **Tests:** `TestRenewalKeepsAMemberWhoseAddressWasIssuedAgain`.
