# A commit that exited 75 lent its options to the next

**Found by** the fault suite: a log entry had the message of one commit and the request ID of the commit before it, whose caller had been told `unavailable`.

**Cause.** `BeginCommit` had stored the request, and then its reply was lost, or the caller's deadline passed before `Commit` was sent. The executor cannot tell that from a lost `Commit`, whose caller has exit code 76 and needs the request to stay.

**Options.** Refusing the next commit once, as for a fork target, breaks the documented plain `commit` after exit 76. An ordinary acknowledgement is wrong: a repeat whose `BeginCommit` is lost would drop the preconditions of the first call.

**Fix.** Only the client knows what it reported, so it sends `CancelCommit`. That drops a request which no other call has joined, and refuses a delayed `BeginCommit`. A client repeats a failed cancellation before its next commit, rebase or checkpoint of that mount. Another process can still inherit the options while the cancellation is lost.
