# A failed fork assigned its namespace

- **Status:** fixed.
- **Symptom:** With several cells, `fork absent acme/copy` gave `not_found` and still assigned `acme`. A later `namespace create acme --cell 2` then gave `already_exists`.
- **Cause:** The router resolves both names before it calls either cell, and resolving a new workspace's name assigns its namespace.
- **Closed by:** A fork into an unassigned namespace first reads its source. Any other fork does not, so a repeated request still needs no source.
- **Not covered:** The assignment and the creation are entries of two logs. A call that fails for another reason, such as a missing generation or an invalid archive, leaves the assignment. [cells.md](../../docs/cells.md#namespaces) says so.
- **Test:** `TestForkOfAMissingWorkspaceAssignsNoNamespace` in `test/cells`.
