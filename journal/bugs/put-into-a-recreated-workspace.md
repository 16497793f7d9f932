# `put` takes a generation of a deleted workspace for one of its successor

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** Between a `cat` and its `put --base-generation N`, the workspace is deleted, and another with a generation N gets its name. The `put` replaces that one's file, and exits 0 (P3, W3). `watch --after N` likewise follows the successor. Earlier generations keep the content.
- **Cause:** The request has a name and a number. A mount has the workspace's ID, and keeps it from being deleted.
- **Why no fix:** A caller that has read the successor sends the same bytes, so any rule on this request either accepts both or refuses both. Refusing both, while a deleted workspace of that name has a generation N,
  would stop every `put` of an existing program after a workspace is reset, for up to the retention. Continuing the numbers would break the promise that a new workspace has generation 1.
  Callers would have to pass the ID from `cat` to `put`, which protects only programs that are changed. Nothing was built.
- **Test:** `TestPutReplacesAFileOfARecreatedWorkspace` in `test/knownbugs`, as an expected failure.
