# A token imported any directory that the socket's peer could read

**Found by** a review (a model), before a release had tokens.

**Symptom.** On an executor's socket that requires tokens, a token for `acme/` ran `create acme/copy --from DIR` with another prefix's mount as `DIR`, and then read that workspace.

**Cause.** The executor opens a path with the permissions of the connected process, and the token was checked only against workspace names. That process may be a back end that forwards
tenants' tokens. As root or as the executor's user it reaches much more than a prefix:

| field | what the token reached | now |
| --- | --- | --- |
| `source_directory` of `Create` | The content of other prefixes' mounts, the cache, the executor's private key, any file of the host. | Denied. |
| `source_directory` of `CompareSource` | The first differing path of such a directory, and so its names one by one; whether a guessed content is right. | Denied. |
| `cgroup` of `Mount` | Freezing another prefix's run during its own commits and live rebases. | Denied if it overlaps such a mount's cgroup. |
| `directory` and `mount_socket` of `Mount` | A new or empty directory, or an unused socket path, outside every mount. No content is read. | Unchanged: a mount needs them. |
| `directory` of the other calls | Nothing: a mount outside the token is `not_found`. | Unchanged. |

**Fix.** A token grants workspaces, and never a read of the host. The authorization table denies the field for the gateway and the executor alike. A tar archive is the way out, because its sender reads the files.

**Considered.** Refusing only the sources that overlap the data directory or another prefix's mount keeps `--from` working, but leaves every other secret of the host, and other executors' mounts.

**Tests.** `TestExecutorSocketCanRequireTokens`, `TestTokenCannotFreezeTheRunOfAnotherPrefix`, `TestEveryHostPathIsReviewed`.
