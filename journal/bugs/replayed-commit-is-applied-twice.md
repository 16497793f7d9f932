# The commit after exit 76 applied work whose key another mount had used

**Found by** three independent testers (models).

**Symptom.** After a rerun elsewhere with the same key, a plain `commit` on the first mount made a second generation with the same work.

**Cause.** A replayed result saves no paths, so the same changes looked like later ones, and were committed without the key.

**Fix.** A replayed result ends the call. The mount remembers it, and refuses a commit without a new key as `already_exists`.

**Cost.** Saving such a mount anyway needs `--request-id` or `--to-fork`.

**Test.** `TestPlainCommitAfterALostReply`, case "replayed".

**Faults of the first fix**, found by another tester (a model) and fixed: the refusal covered the whole mount, also after a rebase had dropped the duplicate, and it missed
a key that a commit without changes had taken (`TestReplayCoversOnlyItsOwnChanges`). A run still fails if its rerun replays a keyed commit of its own command, and leaves that commit's changes in place.

**Faults of the second fix**, found by a further tester (a model) and fixed (`test/writeback/replayedstep_test.go`):

- Any key permitted saving the covered changes, also that of a run, or one inherited from a commit of other paths. Those commits now have `refuses_replayed_changes`.
- A resumed mount that repeated its last key covered nothing. It now covers the changes of that repeat, so new work in them is refused too.
- A keyed run repeated its commit past an interrupted one of its command, without that one's preconditions or used key. It now exits 75, and keeps its mount.
- New edits of a covered path were refused after a live rebase had dropped its change, or a commit with `--path` and a new key had saved it. Both now end the refusal.
