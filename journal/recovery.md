# Recovery after a lost or old disk

A node must catch up before it votes or answers (I8), and it cannot tell whether its disk is old. The rule is in
[docs/recovery.md](../docs/recovery.md). This entry records why it has that form, and what had to be added to it.

## Options

An early randomized model on the Raft library, without snapshots, membership changes or handovers, gave:

| rule after a boot | runs | outcome |
| --- | --- | --- |
| none | 9,636 | data lost in 1,158 |
| poll a majority | 173,860 | 379 safety violations, 177 stalls |
| the others commit the boot, or all of them answer a poll | 588,760 | no violation |

The six schedules that break weaker rules are scripts in `test/simulator/scenario_test.go`.

## The protocol

At every start, the node draws a random boot ID, and keeps Raft stopped until either

- **(a)** the other members commit its boot ID, and the leader reports its term `T` and log position `P`; or
- **(b)** every other voter that is not demoted, recovering or not, answers a poll. `T` and `P` are the highest answers.

It then starts in a term above `T`, which forces an election. It neither campaigns while its log is behind `P`, nor votes for a
candidate that is. Whenever there is no leader it repeats (b) and replaces `P`. It has caught up once it has applied an entry of a
term above `T`; until then it answers no reads. Messages from and to its earlier boots are dropped.

A node that is behind the start of the leader's log downloads a snapshot of the state. The download resumes after an interruption of
up to a minute, also across a restart of the receiver, and the source keeps the log that follows it.

`--max-stale-disks N` lets (b) omit voters that have not answered after a second, as long as these add up to at most `f`: `N`, the omitted voters,
and those that are catching up from an empty or corrupt log.

## Why a majority is not enough after a full stop

Take five nodes, A to E, and two histories. In both, all nodes lose power, and only E stays down.

1. A commit is acknowledged by A, B and E, and never reaches C or D. A and B then restart from copies of their disks that precede it. That is `f` old disks, within the fault model.
2. The commit never happened, and all disks are intact.

A to D have the same disks and exchange the same messages in both, so they act alike. If they serve, the first history loses an acknowledged commit (P1).
So they must wait in the second too: no rule can both tolerate `f` old disks and serve with any majority after a full stop.

In general, the nodes that answer must share more than `f` nodes with every majority. For an odd `N` that is all of them. For an even `N` all but one would do, and the rule does not use that.
A majority that never stopped is different: its memory shows that its disks were not replaced.

## What the real system needed beyond that model

**Ordering boots.** Messages of superseded boots must be dropped, but a boot counter can be rolled back with its machine. Boot IDs
are random, and a peer adopts one only when it returns a challenge drawn after the previous adoption. The record of a boot in
the log has the same problem: a delayed request could put an old boot back, and its upload receipts would count again. So the
request names the boot that it replaces, which the node saw recorded during its own lifetime.

**Whom to poll.** "Every other member" is not known to a node with an old disk. Polls and answers carry the newest committed
membership, and an answer also lists the promotions in its unapplied log. Learners are not polled, since a dead one would
block a whole-cluster restart and never counts in a quorum. An answer counts only if its sender knew the poller's membership.
From then on it refuses to vote for removed members, one of which could otherwise win with a forgotten vote.

**A stall that the simulator found** (seed 1776 of the first 5-node run, under an earlier mix of faults). A learner with a pending
promotion had the longest log. It was polled, so its position became `P`; but a learner cannot campaign, and nobody else could
reach `P`. Leaving such members out of the poll is unsafe, because their term matters. They now contribute their term and not their
position: a majority of one more voter still contains an old voter that kept its data. Reasoning about the fix showed a second
stall, a voter with the longest log that has not heard that its promotion is committed. A node with no leader now commits its log
up to the newest membership that it has heard of. Both are scripts.

**A divergence after the override.** The override shrinks Raft's configuration on the survivors. Review showed, and a script confirmed,
that two running survivors of three could elect a leader without an entry that the third had applied. Now every survivor is
fenced by a poll of all survivors until the lost members are removed.

The override runs on one node and spreads with the polls. The alternative, rebuilding the cluster from one chosen survivor,
asks the operator to pick the best log, and discards whatever the others hold beyond it.

**Refusing to start after a detectable loss** was considered: the identity directory shows when all logs are older than a membership
that was once committed. It would catch only the rare loss that spans a membership change, and would need a second override. It was left out.

**Bootstrap** has no path of its own at run time. It writes the same first state on each founding member, and the first start is an
ordinary rule (b). A node without state can never campaign, so a cluster whose disks are all empty does not restart as an empty one.

## The simulator

The core has no goroutines, clock or I/O, so the simulator runs it as it is. Two things stood in the way:

- The Raft library draws election timeouts from `crypto/rand`. Only leaders are ticked, and the core has its own seeded timer.
- A Pebble database for each node and restart would dominate a schedule's cost. A node's state is an indexed batch that is never
  committed, over one empty database; a checkpoint is a copy of its bytes.

The first schedules had 6 s of faults and cost 55 to 70 ms of CPU each, with allocation at 30% and the state machine at 23%.
Drawing 12 or 25 faults' worth of time brought that to 22 ms for three nodes and 40 ms for five. Each schedule
draws its own mix of fault kinds and leaves about a third of them out.

Seeds 1 to 100,000 at commit 376aa7b gave no violation and no stall. They took 36 minutes and 110 minutes of CPU, at low priority
on a shared machine with a load average of up to 340.

| | 3 nodes | 5 nodes |
| --- | --- | --- |
| events | 514,051,174 | 964,700,676 |
| accepted commits; conflicts | 1,780,681; 448,625 | 1,740,056; 437,813 |
| boots; elections | 849,620; 566,175 | 1,194,338; 618,531 |
| wiped; rolled-back disks | 86,419; 174,422 | 109,699; 221,224 |
| whole-cluster crashes | 41,613 | 41,549 |
| snapshots installed | 224,823 | 289,439 |
| handovers; membership changes | 85,267; 67,273 | 80,771; 102,453 |

At least 1,000 schedules each with 1, 2, 4 and 9 nodes passed too. The override is covered by scripts only, since it promises no safety
that a random schedule could check.

```sh
go test ./test/simulator -run Random -schedules 100000 -timeout 1h          # for each of 3 and 5 nodes
go test ./test/simulator -run Random/5 -seed 1776 -schedules 1 -trace-schedule -v
go run ./test/mutate                                                        # each removed safeguard must be caught
```

## The checks can fail

`-mutations` rebuilds with one safeguard removed, through `go test -overlay`, and requires the named tests to fail.

| removed | caught by | first symptom |
| --- | --- | --- |
| the log's fsync; a snapshot table's fsync | the crash test | a lost write; a corrupt table |
| waiting for the fsync before acknowledging | random seed 10 | two entries at one index |
| the whole rule | scripts 1 to 4 and 6, random seed 2 | two entries at one index, two leaders in a term, a stale read |
| polling everybody (a majority suffices) | scripts 1, 2 and 4 | two entries at one index, two leaders in a term |
| the fence `P` | random seed 8 | a stale read |
| repeating the poll | script 5 | a stall |
| the forced election | script 6, random seed 2 | a divergent tail is committed |
| each of the three fixes above, and the condition on a boot's record | their scripts | a stall, a divergence, an old boot returns |
| dropping the messages of superseded boots; refusing votes to removed members; the offer that must cover a snapshot | their scripts | a commit without a majority; a vote; an acknowledgement beyond the offer |
| the conflict check; the record of results | random seeds 3 and 1 | a result that differs from the model's |

The first version of this test had two faults. It counted the fsync mutations as caught while the crash test failed without them too;
it now runs the unmodified code first. And its "conflict check" was the check of preconditions, which the workload does not use, so
5,000 schedules passed.
