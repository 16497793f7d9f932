# Upgrades

## The version gate

A build of format version 1 ignores an unknown field, and refuses an unknown command and goes on. So a new rule of apply, used while one such member is left, makes the
replicas diverge without an error.

| option | verdict |
| --- | --- |
| each member announces its build through the log | The old members would refuse the announcement, and so differ already. |
| the operator turns the new version on | One more step, which can be run too early. |
| **the leader polls all members, and appends one entry that raises the version** | Chosen. The entry lists the members that were polled, and apply refuses it if another has joined since. |

Three things keep out a node that is downgraded afterwards. The old build refuses a state of a newer version. The others refuse its Raft streams, which covers an empty disk.
The review of the gate found a gap between those two: the state has no write-ahead log, so after a crash of all nodes none of their states need show the raise yet, and the old build
would replay it as an unknown command. So the leader appends a [state check](state-checksums.md) right after the raise, an entry kind at which the old build stops.

`test/upgrade` builds the release from the Git history. It upgrades one executor, the three storage nodes and then the other executors under load, checks the release's open
mounts, and ends with a comparison of the replicas. Its first run saved 924 runs, each exactly once. Another test downgrades a node in each of the three ways.

## From the first version to the second

Fixtures show that each format opens. They do not show that a whole cluster does, or that two builds work together. So a one-off script ran
c0bf5ff's binary with five storage nodes and three executors, and upgraded it. It needs both binaries, and is not part of the suite.

The old build wrote a workspace with a tag, a fork, path rules and erasure-coded packs, a deleted workspace, and a backup. It left mounts open:
one with a renamed directory, a lazy one, a read-only one, one that had merged a commit, and six with 12,000 new files each.

| scenario | what else happened | result |
| --- | --- | --- |
| all nodes at once, on each backend | The six commits were started, storage was paused when the first ended, a small commit was left with an unknown outcome, and all nodes were killed. | Each commit then gave exactly one generation, with the right content. |
| one at a time, storage first | Appends ran on all executors. An old and a new node were wiped, and caught up in the mixed cluster. | No acknowledged append was lost or repeated. Of about 1,200 runs, 2 were `unavailable`, while executors were restarted. |
| one at a time, executors first | The same. | The same, with 3 of about 1,250. |

After each restart, each executor imported, mounted, committed in stages, forked and restored, and `gc` and `verify` ran. The command line was the old
one for half of the steps. Every row of the five replicas was then compared at one log index, up to 580,000 rows, with no difference. That
matters because the code that applies a batch was rewritten between the builds. At the end, every old mount had its content, the history was unchanged, and the
old backup restored into a new cluster.

### members.json

It had no version, and the first build refuses any field that it does not know. Leaving the version out while it is 1 would have kept new files readable by that
build. It is written all the same, so that every stored format says what it is; the mount store's second version rules out a rollback anyway. The
price is one step of the procedure: the administrator's machine is upgraded last.

### Files that users write

Variants of the TOML configuration and of `members.json` (line ends, spacing, other scripts, stray text, missing keys) were either read as written or refused
with the cause. Reading the size parser found one silent misreading: `1,5GB` was 15 GB. A size with a comma is now refused.
