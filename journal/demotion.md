# Demoting a dead voter

With one of five nodes dead, an orderly restart of one zone's two nodes stopped service until the dead node returned, although four were running.
The two cannot rejoin by rule (a) of [the recovery rule](recovery.md), and rule (b) waits for every voter, because the dead one may hold the only intact copy of a commit.
That reason ends once no commit can depend on it.

## Options

| option | verdict |
| --- | --- |
| remove the dead node automatically | A removal is final, moves packs, and lowers `f` to 1. Rejected on paper. |
| make it a Raft learner, and promote it later | The first plan. Rejected on paper for the two losses below. |
| **keep it a voter in Raft, and drop its acknowledgements and votes** | Chosen. Raft's configuration never changes, so its safety needs no new argument. |

The library changes its configuration when an entry is applied, so with a learner both edges are unsafe for `f = 2`:

1. The entry that demotes E, and those after it, still commit under the old configuration, possibly on A, B and E. If A and B return with old disks and current identity directories, A to D skip E and lose them.
2. After E's promotion, an entry can commit on A, B and E before any intact node has heard that the promotion is committed. The poll ignores the position of a possible learner, because it could never campaign.

A second entry on each edge closes the first, but the second then trades the loss for a stall. Membership changes have neither problem, since they promise only the `f` of the smaller membership.

## The rule

A member stops counting E as soon as DEMOTE is in its log, and counts it again only when it knows that REINSTATE is committed. Both entries, and everything between them, are therefore on three of the other four,
of which two old disks leave one. A poll that finds a REINSTATE in any log waits for E again.

E gets heartbeats and no entries. So it cannot have a log that nobody else can reach, and cannot be elected. It is reinstated at its first response, before it has caught up:
it is then a voter that lags, or one that is recovering, and both are already safe.

An override suspends the demotion. Otherwise two survivors, one of them demoted, would never have a quorum.

## Why only one

In this form a second demotion is safe too: the quorum would be all three others. It would also turn the end of a long partition of one zone into an outage, if one more node had failed meanwhile, with four of five running.
One demotion has that cost only if two others have failed. So two dead nodes and a restart stay an outage, and `cluster check-stop` rejects that restart.

## Checks

`test/simulator/demotion_test.go` has a script for each part of the rule, and `go run ./test/mutate -only demoted` removes each part and requires that its script fails.
`TestDeadNodeSchedules` demotes after 400 to 750 ms, among old and empty disks, one-way partitions and membership changes.
Seeds 1,000 to 10,999 gave no violation and no stall, for each of 3 and 5 nodes: 10,145 demotions, 9,595 reinstatements, 35,227 empty and 59,715 old disks. So did 1,000 seeds each for 1, 2, 4 and 9 nodes.
Those schedules also draw `--max-stale-disks`. They preceded the resignation of a slow leader, which is now among their faults.

## Measurements

Three runs of `BenchmarkSlowAndDeadNodes` at 111 runs a second, on 11 of 32 cores beside other load. No call failed.

| fault | demotions | longest interval without a commit, ms | p99 of a run, ms |
| --- | --- | --- | --- |
| a zone's two nodes are killed and started beside a demoted voter | 1 | 231, 209, 240 | 225, 212, 223 |
| two nodes are dead, and `check-stop` rejects a third, in 17, 23 and 19 ms | 1 | 68, 178, 172 | 77, 110, 87 |
| all five crash, and four return with `--max-stale-disks=1` | 0 | 1,535, 1,404, 1,410 | 1,665, 1,593, 1,616 |

On the final code, with 8 cores for each row, the zone's restart stopped commits for 403, 570 and 347 ms, and `check-stop` took 25, 50 and 29 ms. The crash of all, beside saturated benchmarks, stopped them for 1.6 to 2.7 s in six runs.

Throttling or delaying every node caused no demotion, with `--down-timeout=5s`. At a load average of up to 390, one earlier run of the first row gave 1.5 s.
