# `put` takes a generation of a deleted workspace for one of its successor

- **Status:** open for a caller that passes no workspace ID.
- **Found by:** an independent tester (a model).
- **Trigger:** Between a `cat` and its `put --base-generation N`, the workspace is deleted, and another with a generation N gets its name. The `put` replaces that one's file, and exits 0 (P3, W3). `watch --after N` likewise follows the successor. Earlier generations keep the content.
- **Cause:** The request has a name and a number. A mount has the workspace's ID, and keeps it from being deleted.
- **Partial fix:** `ls`, `cat` and `watch` return `workspace_id`, and `put` and `watch` take it, on the command line and in all three clients. `put` compares it with the workspace that it has pinned, so no deletion can come between.
  It costs 16 bytes in each message. An executor of an earlier release returns no ID. It ignores one from Go or the command line, and refuses one from Python, which therefore sends no empty ID.
- **Why no fix without the ID:** A caller that has read the successor sends the same bytes, so any rule on this request either accepts both or refuses both. Refusing both, while a deleted workspace of that name has a generation N,
  would stop every `put` of an existing program after a workspace is reset, for up to the retention. Continuing the numbers would break the promise that a new workspace has generation 1.
- **Test:** `TestPutReplacesAFileOfARecreatedWorkspace` in `test/knownbugs`, as an expected failure. With the ID: `TestWorkspaceIDRefusesARecreatedWorkspace` in `test/nomount`, and `test_workspace_id_refuses_a_recreated_workspace`.
