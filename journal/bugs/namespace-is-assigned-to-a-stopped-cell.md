# A new namespace is assigned to a stopped cell

- **Status:** fixed.
- **Symptom:** Cell 1 has the fewest namespaces and is down. `create acme/notes` assigns `acme` to it for good, and waits until its timeout. The namespace is unusable until cell 1 returns, although cell 0 runs.
  Nothing is lost. CE2 allows a stopped cell to stop assignments.
- **Cause:** `assignNamespace` chooses inside apply, which has no input for liveness. Only `namespace create --cell` reads the cell first.
- **Fix:** The executor asks the cell with the fewest namespaces whether it has a leader. If not, it names the next one that has.
  That was first rejected, since an election then decides a permanent placement. But the skipped cell still has the fewest, and gets the next namespaces.
- **Cost:** One read and one poll for each new namespace, and 2 s if a node of that cell hangs. A concurrent assignment can still make a stopped cell the one with the fewest.
- **Test:** `TestNewNamespaceAvoidsAStoppedCell`.
