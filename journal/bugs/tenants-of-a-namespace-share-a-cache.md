# Tenants of one namespace shared cached content

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run under `acme/users/7/` could tell from the speed of a read whether a workspace under `acme/users/8/` had a file.
- **Cause:** The default scope was the name up to its first `/`, but a token's prefix can be longer.
- **Fix:** The scope is the name up to its last `/`.
- **Cost:** Workspaces at different depths of a namespace download common content twice, unless the executor has `--cache-sharing all`.
- **Test:** `TestDownloadCopiesOnlyFromWorkspacesOfItsScope`.
