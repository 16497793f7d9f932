# An upgrade finalizes

## Problem

Each build applied the log by the rules of every earlier format version, and ran beside every earlier release. The old rules' bugs therefore stayed reachable, and each new rule needed a branch in storage and a fallback in executors.

## Decision

A build has the rules of the last release's version, 3, and of its own. It reads an older state, and the leader's first command raises the version, so the migration is one log entry and equal on all replicas.
A node with an older state truncates its applied entries, so that a lagging member gets a snapshot. It applies the other entries to a discarded batch at its start, and exits if one needs the old rules.

| option | verdict |
| --- | --- |
| Refuse every unapplied old entry | Rejected from the code: the leader proposes a tick each second and withholds its commit index, so a clean stop can leave one. |
| Apply them by the new rules | Rejected: another replica may have applied them by the old ones. |
| Apply only ticks and renewals that fire no timer and change no workspace | Chosen. Only their code still checks for versions 1 and 2. |

Tests need states that the old rules wrote. `statetest.NewAtVersion1` runs the state machine of release 53cc2b5 in a child process, and copies its writes. Whenever this build can apply the entry too, the writes must be equal.

## The cluster epoch

Two restores of one backup can have one fence index, so a loss also draws a random epoch. For `declare-lost` it has the proposer's boot ID. Each node restores a backup by itself, so there it has the hash of the first command.
