# An executor of the previous release ignored new options, with exit 0

**Found by** an independent tester (a model).

**Symptom.** During an upgrade, `undelete --id` recovered another workspace, `export` kept set-user-ID bits, `mount --mount-socket` made no socket, and `rebase --live` was an ordinary rebase.

**Cause.** The old executor drops fields that it does not know, and the clients had no guard for these.

**Fix.** Both clients first make a call that the old executor lacks, or check the mount that it returns, and give `invalid_argument`.

**Cost.** One more call on the socket. Through an old executor, `export` needs `--preserve-setuid`.

**Test.** `TestOptionsThatTheReleaseIgnoresAreRefused`.
