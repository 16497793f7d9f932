# `declare-lost` or a restore could undo a revocation

- **Status:** fixed, except for an executor whose issuer renews its certificate after the restore. No record of its revocation is left then.
- **Found by:** a developer (a model), as a limit of [the fix for restores](restore-undoes-revocation.md).
- **Trigger:** An executor is revoked while the later survivors are down, and `declare-lost` then removes the majority. Or a backup from before the revocation of an executor that another issuer certified is restored.
- **Symptom:** The executor reads and changes every workspace again (Z5).
- **Cause:** Revocations are only in the replicated state, which both operations roll back. The command confirmed what only a majority had. The CA's record covers only its own certificates.

## `declare-lost`

`cluster revoke` succeeds only once every member has applied the revocation, and so has synced it. Any survivor then has it.
While a member is down, the revocation takes effect as before, but the command exits 75 after 30 s, and must be repeated. The command of release 6d97976 still exits 0.

## A restore

After the loss of every storage node, neither the backup nor the CA has heard of the revocation, so a restored cell can only refuse every certificate that may have been revoked.
`cluster init` puts its time in the new cluster ID. That is the cell's *revocation horizon*: storage nodes and peers refuse an executor of another issuer whose certificate is valid from before it.
The refusal closes the connection, so the next one presents a renewed certificate.

Each cell has every confirmed revocation. So when cell 0 has copied one cell's list to another, it lowers the second's horizon to the first's, in the log (format version 5), and one surviving cell spares the renewal.
A new cell starts with the largest horizon, or its empty list would pass for a complete one. Its founding time was not enough, as a tester (a model) showed: no revocation reaches it before `add-cell`.
Until a cell has compared the lists, its refusal is `unavailable`.

| option | verdict |
| --- | --- |
| Take the list from the executors' copies | Any executor could revoke another. |
| The same, with a storage node's signature on the list | The revoked executor is served until another one has connected. Not built. |
| Refuse every executor that the CA does not know until the operator names it | A platform that adds machines by itself would need that for each new one, for good. Not built. |
| Refuse the certificates from before the restore | Chosen. It needs no record, and new machines are unaffected. |

The same search found that a storage node which joined and left after the backup kept its access. The CA now records those too, by name and node ID.
A first version left out the founders, and a tester (a model) showed that a second restore of one backup readmitted a removed founder of the first.

- **Cost:** After a restore of all cells under the same CA, each executor of another issuer needs a new certificate. An issuer that backdates certificates delays that by as much.
- **Limits:** The name is free again, so an issuer that goes on certifying a revoked machine readmits it, as it could under any other name. An executor of release 6d97976 ignores the horizon when it serves peers.
  A cell 0 of that release lowers no horizon, so [a new cell refuses such executors](new-cell-refuses-another-issuer.md) until cell 0 is upgraded.
- **Tests:** `TestConfirmedRevocationSurvivesTheOverride` in `test/knownbugs`, `TestRestoreRefusesThePreviousCertificatesOfAnotherIssuer` and `TestSurvivingCellSparesTheRenewalAfterARestore` in `test/fleet`,
  `TestNewCellHasNoRevocationsUntilItIsAdded` and `TestRestoreRevokesTheDeletedStorageNodesOfItsCell`. The second ends with the open case, as an expected failure.
