# Some calls have no budget of memory

- **Status:** open. Nobody has ended a node that way since [the other budgets](../request-budgets.md) were added.
- **Found by:** a developer (a model), by measuring and reading.
- **Symptom:** 150 concurrent commits of 1,500 files held 423 MB under a limit of 512 MB, so more would exceed it and end the process (R25, Z11).
- **Cause:** A running commit takes about 1.8 kB for each change, under no budget. Manifests, the changes of one generation in a watch, and the windows of `zstd` uploads [have none either](../request-budgets.md#what-is-not-bounded).
- **Test:** None.
