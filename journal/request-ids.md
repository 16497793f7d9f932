# Request IDs and recorded results

A sender that lost a reply repeats its command, perhaps days later. It must get the first result, and the results of a
million commits a day must not pile up (I5).

## Options

- **A sequence number per session.** It needs one record per executor, but an executor that is restored from an old disk reuses numbers
  for other content, and concurrent commits leave gaps.
- **Random IDs, each acknowledged by its own command.** That is one more log entry per commit.
- **Random IDs, acknowledged by the lease renewal** (chosen). The renewal names a log index and lists what is still unresolved.
  It costs nothing per commit, and the same list releases mounts that the executor has forgotten.

Once a result is pruned, a delayed duplicate looks new. So a command carries the log clock at which its ID was chosen, and an unrecorded
ID older than 10 minutes is refused. A result is kept for longer than that. The exception is a request that a stage is still working on.

## Details that matter

- The ID is bound to a hash of the operation's bytes *in the log entry*. Encoding the message again could differ between
  builds, and replicas would diverge during an upgrade. For the same reason no text of a protobuf error reaches a result.
- A `--request-id` must survive the sender's own retries. A conflict that the executor will merge, an expired upload and `busy` are
  recorded under the random ID, but not under the key.
- `OpenMount` is idempotent by its mount ID and records nothing. That left one hole: after a short lease expired, a delayed duplicate
  could reopen the ID at a newer head, under a run that still has the old base. A session now remembers when it last expired, and refuses
  opens that were issued before.
- The leader checks pack contents before it proposes. For a repeat, or after the upload expired, those packs can be gone, and a
  failing check would hide the real result forever. It skips the check in both cases.

## The upload horizon

A pack is uploaded before the commit that names it, and collection must not delete it in between.

- **Log an intent before each upload.** That adds a round trip and an fsync to every commit with a pack, and intents need their own expiry.
- **Put the log clock in the receipt** (chosen). Apply refuses a receipt older than 10 minutes. A node deletes an unlisted file only if it is
  older than 10 minutes by the node's own applied clock. Both read the same monotone clock, and a lagging node only deletes later.

A layout that leaves the catalog should be deleted at once, not 10 minutes later, so it is recorded as dropped. Forgetting that record after
10 minutes would be wrong: a slow repair can store a file of that layout in minute 9, the node deletes it as dropped, and its receipt is valid until
minute 19. So nodes obey the record for one period, and apply obeys it for two.

The price is that an upload which never reaches the catalog, such as that of a refused commit, stays on disk for 10 minutes.

## Details

[The manual](../docs/request-ids.md) has the rules. These hold too:

- If the cancellation of a commit's flags or a reply's acknowledgement is lost, a Go or Python client repeats it before its next call on the mount.
- A repeat that lacks the first commit's flags exits 76 in place of 75, so the request stays. If the first had a fork target and never began, one without it is `invalid_argument`, once.
- `commit` with another key, fork or `--path`: Exits 75 until storage answers, and then once, unless the first was an ordinary commit that was applied.
- A repeat of an applied commit saves later changes too, except after a replay or `--to-fork`.
- `snapws log` waits for a large keyed commit that is being published, and refuses one whose executor has stopped.
- A replayed path is free again once a commit or a rebase finds its change undone.
  But if the key's first commit is newer than the mount's base, the head still has that change, such as a temporary file that the run has now deleted.
  While the head differs there, the commit or rebase is a `conflict`, unless the path is regenerable or that commit is replayed too.
  Until a commit or rebase has freed such a path, `status` lists it and it blocks `unmount`.
- A repeat of the mount's own commit marks no change as replayed. In a resumed mount, a repeat of the original's last commit marks those made since the resume.
- A failed run also keeps its mount if `CMD` has not received the result of an applied commit. Repeat that commit at `kept_path`, and unmount it.
