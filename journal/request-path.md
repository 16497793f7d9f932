# One cell's request path

At 53cc2b5 a saturated leader spent a fifth of its time on HTTP and TLS, an eighth on catch-up differences, and 0.16 ms a second on each idle executor.
The figures here are from `snapws bench scale`, with five nodes of `GOMAXPROCS=4`. "Busy machine" means 32 cores at a load average of 100 to 400, where only processor time and counts mean much.

## Result

On an idle 32-core machine, with 500,000 workspaces and 1,000 executors. The build also had the changes to the state and to Pebble, and preceded the rule for the accept backlog below.

| | 53cc2b5 | after |
| --- | --- | --- |
| runs a second, closed loop | 1,101 to 1,251 | 1,930 to 2,214, with 3.2 cores of the leader |
| p99 of a call at 1,500 runs a second | | 44 to 84 ms |
| p99 of 32,000 mounts at 5,000 a second | | 20 to 54 ms |
| 1,500 appenders | 2.0 to 2.5 s | 0.53 to 0.65 s |

The gain of the cache and of the streams, each by itself, has not been measured.

## Catch-up differences

Every executor that has cached a busy workspace lacks the others' commits, so the leader read the same rows and inline chunks for each mount.

| option | verdict |
| --- | --- |
| record each commit's delta from its command | The command is not what was written: apply omits changes and adjusts times. Followers would have nothing. Rejected on paper. |
| record it in apply | Apply is the serial part. Rejected on paper. |
| **read each generation's delta once, when a difference first needs it** | Chosen. Any node can, and it holds the rows before and after, so `existed` and reverted paths are exact. |

The cache needs no invalidation. The view still decides which generations are readable, and the key has the fence index and the cluster epoch. The model tests compare every difference with the uncached one.

## Call streams

| option | verdict |
| --- | --- |
| a Connect stream over HTTP/2 | Go's HTTP/2 was the slower transport already ([overload.md](overload.md#connections)). Rejected on paper. |
| gRPC | A second server on the same port, with its own copy of the identity, version and revocation checks. Rejected on paper. |
| **a WebSocket (`coder/websocket`) inside the HTTP server** | Chosen. Those checks apply to the upgrade, and a revocation closes it like any running request. |

A stream is only an optimization. It takes over the connection of a call that got a response, and until then calls use HTTP. So an older node needs no negotiation, and HTTP still reports why a connection fails.
Requests above 64 kB and traced calls stay on HTTP. The link pacer does not see a stream's replies, of which a difference can have 1 MB.

What went wrong:

- **`net/http` has a separate pool for WebSocket upgrades,** so each stream cost a handshake. Offering a second protocol in the header avoids that pool.
- **A slow reply is no evidence of a broken connection.** At first a call that timed out sent the next ones to HTTP until a ping returned. Offered twice its capacity on the busy machine, a leader then held 6,400 connections
  for 500 executors, spent 40% on handshakes, and lost elections. Now only TCP's retransmissions divert a call, and the kernel ends a stream after 3 s without an acknowledgement.
- **Two more sources of connections showed in that trial.** A leader with waiting mounts left their differences to `ReadManifest`, which took one connection each, and executors [moved to relays](partial-failures.md).
  With all three fixed, 300 executors kept about 1,100 connections, and no handshake was among the profile's top items. One election still happened on the busy machine.

## Idle executors

An idle executor polled the membership and the purge counter, reported its instance, renewed its lease, and announced itself to each tracker.
The membership poll is now a heartbeat to the leader that replaces the next two. The separate calls remain for when it reaches a follower or an older node. A session without IDs renews every 10 minutes instead of every 45 s, after two renewals with nothing to release.

On the busy machine 6,000 idle executors took 0.28 cores of the leader and 0.13 of a follower. Trackers still get one call in 5 s each, on the same stream. The heartbeat could replace the leader's, which is about 40% of what is left.

**10,000 executors that started at once never connected.** A node accepts 250 connections a second for each core. The kernel's backlog then held more than the clients' timeout of 5 s, so every handshake was for a client that had left, and Raft's own connections waited there too.
With 2,550 executors on nodes of one core, the leader answered almost nothing after 25 s. A node beyond its rate now closes a connection that has waited for a second. The same herd then connected within 40 s, without an election.
Each executor still opens 2.4 connections to the leader before its stream exists.

At full size, on an idle 32-core machine, ten processes started 1,000 executors each at once. No trial had an election, but the first of three did not finish within my limit of 85 s, and the others barely did.
The leader then used **0.80 to 0.94 cores**, against a target of 0.5, and a follower 0.41 to 0.45. The 0.28 above would extrapolate to 0.47, but 1,500 executors on four busy cores took 0.13, which agrees with the full size.
That profile is flat: a fifth each in system calls and in the scheduler, for 0.4 messages a second from each executor. Only fewer messages would help, and the 16 s within which a stopped executor leaves `locate` bound their interval.
Even without the leader's own tracker calls, about 0.5 cores would remain.

## Pins that renewals release

A third of the log's entries close a mount. Leaving that to the next renewal was tried by removing the call, with a renewal every 15 s:

| busy machine, 500 executors, two runs | leader, ms a run | follower, ms a run |
| --- | --- | --- |
| an entry for each close | 1.18, 1.08 | 0.60, 0.50 |
| released by renewals | 1.08, 1.06 | 0.54, 0.54 |

On a stream the call is cheap, and apply has to release the pin either way. The cost is that an ended mount would keep its pin for up to a minute, or for the lease's 24 hours if its machine is shut down meanwhile.
It would refuse `delete` and `purge` from every other executor, delay the expiry of forks, and be listed as open. Waking the holders through their heartbeats would repair only the first. So closes keep their entries.

## Appenders

A chain of appenders used to end before the next began, which left the log idle for a round trip and a merge. Now a writer joins when another leaves.
On the busy machine, eight runs each, 1,500 appenders took a median of 0.94 s before and 0.77 s after.
An append inside apply would save the reservation, but would store the file's last chunk uncompressed for each generation, because replicas need not compress alike. Rejected on paper.
