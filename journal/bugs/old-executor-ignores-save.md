# An executor of the previous release ignored `--save` and `--deletions restore`

**Status.** Fixed.

**Found by** an independent tester (a model).

**Symptom.** With a new command line and an executor of 53cc2b5, `run --save result.log` exited 0, saved nothing and removed its mount. `rebase --deletions restore` restored nothing.

**Cause.** The executor dropped the fields, and the client had [probes for other options only](old-executor-ignores-new-options.md).

**Fix.** The client [compares every request with the executor's schema](../unknown-fields.md), and gives `invalid_argument` before anything is sent. A run checks its commit's options before it starts its command.

**Cost.** One more call on the socket for a new option's first use, and two on an older executor. `run --require-unchanged` is now refused on 53cc2b5, whose kept mount would forget it.

**Test.** `TestEachFieldIsKnownToTheReleaseOrIsRefused` and `TestOptionsAreHonoredOrRefused`.
