# Resuming without every voter

After a power loss that destroys one of five nodes, the others [cannot tell](recovery.md#why-a-majority-is-not-enough-after-a-full-stop) that from two old disks.
An operator who never restores a disk from a copy can rule that out, and `--max-stale-disks` says so. It is off by default, because a wrong value loses commits without an error.

## Counting answers is not enough

A quorum has `f + 1` members, so with `r` old disks a poll may omit `f - r` voters. Our first plan was only that count. It is unsafe if the omitted voter still runs:

- C acknowledges an entry to leader A, returns with an old disk, and polls B, D and E. A then commits the entry with B and C's forgotten acknowledgement, and C, D and E elect a leader without it.
- The same happens with a vote, and a term gets two leaders.

| option | verdict |
| --- | --- |
| omit a voter only if all that answer have restarted too | It does not cover a zone's restart, and a vote request can still arrive after they have started Raft. |
| start in a far higher term | With seven nodes, two old disks can forget the jump itself. |
| votes and acknowledgements carry the boots that their sender knows | A field in every response, and a stall if a named boot is never seen again. |
| **those that answer first fence the omitted voter's term** | Chosen. They drop its requests until a fresh report names its term, and move past that term if it leads or campaigns there. |

All were judged on paper. The two histories are scripts in `test/simulator/staledisks_test.go`, and `go run ./test/mutate -only "partial poll"` shows that each part of the rule is needed.
A member that has a leader fences nothing and does not count, so a node that merely cannot reach the leader causes no election.

## Damage that is detected does not count as an old disk

A node that starts with an empty or corrupt log marks its log as incomplete until it has caught up, also across restarts. It counts as not having answered, so `--max-stale-disks 1` still tolerates two empty disks.
A write-ahead log that is missing or has lost its end looks like a write that the power loss cut short. That is an old disk by any test, and the documentation says so.

## Whose value applies

The largest among the voters that answer. Recording each voter's value in the log would include the dead one's, but the flag could then not be set during the outage, where the alternative is an override that expires every mount.
