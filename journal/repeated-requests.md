# Results that must belong to their request

Each problem below was reproduced on real processes before it was fixed.

## A commit to a fork that exits 76

The executor kept no record of it, so the advised second `commit` saved the work in the original workspace. Changing the advice alone would leave every
program that follows the general rule wrong. The fork's command is now a pending commit like any other, at the price of one more synced write, and the next `commit` returns its result and does nothing else.
An expired fork needs its own case: an expired plain commit is simply replaced by the next one, and here that would again commit to the wrong workspace.

A reply can also be lost between the executor and the client, and the executor cannot tell that from a delivered one. Answering every later `commit` with the fork would break the documented
commit to the mount's own workspace after a fork. So the client acknowledges the result in a second call, and the executor keeps it until then, also across a rebase. If the acknowledgement is lost instead,
the next `commit` returns the fork again and saves nothing, and `unmount` still refuses to drop the changes. That is the harmless one of the two errors.

A result that arrived after the call's timeout was both returned and kept for the next commit. The executor cannot know whether the caller still listens, so it now keeps the
result and answers 76. `TestCommitNearItsTimeout` moves the timeout up and down around the commit's duration; the last release failed it in about 0.1 s.

## A key that is repeated for something else

Storage knew only a key's scope, so `restore` returned a commit's result. Comparing a hash of the whole command does not work, because a rerun's delta differs and must still match.
Storage also cannot tell a restore from a commit in a lookup, which has no mount. So the sender supplies a short description, which storage records and compares, and which the error can quote.
An empty description matches all, which covers older executors and older records.

## An executor that has forgotten a commit

Preconditions ignore a mount's own commits. After a restart from an older data directory, that hid commits which the mount's files did not have.

| option | verdict |
| --- | --- |
| Count own commits above the executor's last known one as foreign | No extra write, but a commit without preconditions still passes. |
| Search the generations for the mount's ID | Unbounded work in apply. |
| **Keep the last generation in the mount's record** | Chosen. A commit writes 11 records in place of 10, in the same batch. |

The check follows the conflict check, so an overlapping change is still reported as the conflict that it is. Commits from before format version 2 are not in the record, so the first later commit of such a mount
searches up to 4,096 generations for them, and beyond that is refused if it has preconditions. An executor of the first release does not say which commits it knows.
Counting its own commits as foreign would refuse every second commit to a Git directory, so it stays unchecked.

## The retention of a voter that is down

The leader's flags applied, so one misconfigured node erased history once it led. The maximum over the nodes that answer fails when the node with the long value is down.
Never lowering while a node is silent blocks the remedy for a full disk. So the leader polls each member every second and records changes in the log, and apply takes the maximum over the voters' last reports.
