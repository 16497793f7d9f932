# Membership procedures that did not finish

Each fault is a test in `test/membership`, and each fails on the first release.

## A reinstalled node after the founders have left

An issued identity lists the nodes of that day, and only the founders as voters. The node polled those for ever. It answered the leader's handshake with one poll, and never repeated it.
Issuing the identity again would need the CA at each reinstallation. A node without a stored configuration now polls every listed node and every node that has contacted it.
That is safe, because such a node uses the answers only to learn a configuration, and never completes rule (b) with that list.

## A removed node that answers first

A node that was removed while it was down reports the old membership, and a new executor has no index to compare that with. It replaced its list with it, and saved that.

| option | why not |
| --- | --- |
| ignore a node that knows no leader | A removed node that knows its successors may be an executor's only contact, and `cluster status` must work without a quorum. |
| a linearizable read for each refresh | It is a round of the quorum for each executor, and fails in the same outages. |

So the answer of a node without a leader adds contacts, and only one with a leader removes them or is saved. It is saved in the data directory, and also beside the identity
if that is writable, which still helps an executor whose data directory is emptied.

## Two failures during a removal

With five voters, one leaving and two down, three run, but a pack needed three holders that stay. The rule took the larger `f` of both memberships and the nodes of the smaller one.
I1 needs only that the pack is durable now and after each removal. The first removal from an odd count lowers `f`, and the second does not, so exactly one leaving holder may count.
A seeded test checks that for every order of removals. Uploads and repairs use a leaving node only when too few others answer, so an ordinary removal places packs as before.
Cancelling a removal would also have freed the operator, but commits would have stopped until someone did.

## Details

[The manual](../docs/deployment.md) has the rules. These hold too:

- The leader logs the target. `snapws cluster status` shows the node as joining or leaving, and new packs satisfy both the old and the new `f`.
- When every pack qualifies, the leader promotes or removes the node. Before a pack loses a shard without a replacement, the other holders reread theirs.
- Mounts and commits continue throughout, also while `f` nodes are down: where a removal lowers `f`, the leaving node takes one shard of a pack if too few others answer.
- Executors learn the new membership at once, through a long poll, and keep it in `members.json` in their data directory.
  They drop an address only if a node that knows a leader omits it.
- A node can be added while a disk is full, or while a dead voter holds up a removal. If every survivor of an override is leaving, their removals are canceled.
- A change is refused if one zone would hold a majority of a multi-zone cluster, unless it lowers that zone's share, which is how a cluster leaves a single zone, or removes a member that is down.
  It waits while a majority of the resulting voters is not running.
