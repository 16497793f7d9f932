# `put` takes a generation of a deleted workspace for one of its successor

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** Between a `cat` and its `put --base-generation N`, the workspace is deleted, and another with a generation N gets its name. The `put` replaces that one's file, and exits 0 (P3, W3). `watch --after N` likewise follows the successor. Earlier generations keep the content.
- **Cause:** The request has a name and a number. A mount has the workspace's ID, and keeps it from being deleted.
- **Partial fix:** `ls`, `cat` and `watch` return `workspace_id`, and `put` and `watch` take it, on the command line and in all three clients. `put` compares it with the workspace that it has pinned, so no deletion can come between.
  It costs 16 bytes in each message. An executor of an earlier release returns no ID. It ignores one from Go or the command line, and refuses one from Python, which therefore sends no empty ID.
- **Why no fix without the ID:** A caller that has read the successor sends the same bytes, so any rule on this request either accepts both or refuses both. Refusing both, while a deleted workspace of that name has a generation N,
  would stop every `put` of an existing program after a workspace is reset, for up to the retention. Continuing the numbers would break the promise that a new workspace has generation 1.
- **Closed by:** `put` and `watch --after N` require the generation ID, which every result with a generation now has. That breaks scripts that pass a bare number, and is the only way to distinguish the two callers.
  The ID was a hash of the number, the time and the digest, which two workspaces can share if a clock stands still or steps back. Since format version 4 storage records a hash that also covers the workspace's ID and the cluster epoch.
  The earlier hash is still accepted, because callers have stored it, and executors of release 53cc2b5 give it.
- **Test:** `TestGenerationIDRefusesARecreatedWorkspace` and `TestWorkspaceIDRefusesARecreatedWorkspace` in `test/nomount`, and `test_generation_number_needs_its_id`.
