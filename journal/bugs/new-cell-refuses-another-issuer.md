# A new cell refuses the executors of another issuer until cell 0 is upgraded

- **Status:** open. It is a regression of [the fix for revocations across a restore](override-undoes-a-revocation.md), whose bug opened access.
- **Found by:** an independent tester (a model).
- **Trigger:** A cell of this release is added while release 6d97976 leads cell 0.
- **Symptom:** Each call that such an executor makes to the new cell is `unavailable`. It ends once cell 0 is upgraded.
- **Cause:** A new cell has no revocations, so it refuses those executors until cell 0 lowers its horizon. That release has no such command.
- **Left to try:** `add-cell` could require format version 5 in cell 0.
- **Test:** `TestNewCellRefusesAnotherIssuerUntilCellZeroIsUpgraded` in `test/fleet`, as an expected failure.
