# Concurrent imports

## Problem

On separate machines, 24 executors each imported 500 MB into five storage nodes, at about 80 MB/s a flow. After five minutes a third had finished,
the others had failed as `busy` or `no_space`, and the nodes held between 1.3 and 22 GB. Each executor has about six packs in flight with three replicas each,
so over 400 uploads competed for 120 slots. The code shows four ways in which that became a collapse:

1. A pack failed 20 s after its first attempt, even if nodes were only busy. That failed the import and orphaned all its packs until the sweep. A new import wrote them again under new IDs.
2. Once the other nodes had refused a pack, its running transfers were cancelled after one hedge delay. The retry could find its own shard still locked.
3. A refused upload had already sent as much as the socket buffers hold.
4. Slow transfers were hedged, although load made them slow. The loser became a suspect, which sends further packs to the fastest nodes.

The order of nodes was not at fault: it is shuffled for each pack. The fourth item can explain the uneven disks, but that was not measured.

## Decision

A shard above 4 MiB is sent with `Expect: 100-continue`, so it waits in the node's queue, and is refused, without sending its body. That costs one round trip.
The queue holds it for 1 s, after which the client tries another node. It repeats this for five minutes, half of the upload grace period.
A transfer that has progressed in the last 5 s is neither hedged nor cancelled while no replica of its pack has finished, or for 30 s after any refusal.

Considered and not built: an unbounded queue at the node, which the client could not tell from a paused node, and a higher limit, which only makes each transfer slower.

`TestConcurrentLargeUploadsWaitForBusyNodes` sends 12 packs to five nodes with one slot each. Before, it failed as `busy` in 3 of 3 runs.
Now every upload succeeds, and the nodes store under 1.2 times the three replicas. The run on separate machines has not been repeated.
