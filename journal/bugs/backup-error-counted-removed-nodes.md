# A backup's error counted removed nodes

- **Found by:** a model, during a test of outages.
- **Symptom:** `backup create` failed with "a majority of the 27 storage nodes", a count that included removed nodes.
- **Cause:** If no node answers, the client has only `members.json`, which a storage node never updates.
- **Fix:** The error then says that no node answers, and has no count.
- **Cost:** None.
- **Not covered:** If only a node with an outdated membership answers, the count is that node's.
- **Test:** `TestOutageErrorHasNoNodeCountFromTheMembersFile` in `internal/admin/backup`.
