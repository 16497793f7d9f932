# Partial failures

Each of these stopped the main job although a majority was healthy. Times are from `TestRunsAreSavedDuringPartialFailures`, one run on a loaded 32-core VM.
Before the changes, no commit succeeded within its timeout of 30 s in any of its seven cases.

## An executor that cannot reach the leader

| option | verdict |
| --- | --- |
| move the leadership | Two executors with different broken links would take it from each other. Rejected on paper. |
| Raft's own forwarding of proposals | Reservations, admission and the checks of content live on the leader, outside Raft. Rejected on paper. |
| a TCP tunnel through a follower | TLS stays end to end, but the client needs a second set of connection pools for each route. Rejected on paper. |
| **a follower passes the HTTP call on, and names its sender** | One reverse proxy. Storage nodes are trusted anyway. Chosen. |

An older leader would ignore the sender's name and act for the follower, so nodes relay only once format version 2 is active.

A slow leader must not attract relayed traffic, and a dead one gains nothing from it. At first a call that was outstanding for 0.5 s started a probe, and the route changed only if the
direct probe failed within 2 s and a relayed one succeeded. The first commit after the fault took 2.6 to 2.7 s.

A timeout must be long, because it alone cannot tell a slow leader from a broken link. A comparison can: a slow leader is slow on both routes. A call now starts a direct probe after 150 ms, and relayed ones
150 ms later. The route changes once the direct probe has been outstanding for a further 4 times the relayed latency. The first commit takes 0.4 to 0.7 s on a loaded machine.
Under overload every call is that slow, so a node that responds to other calls is probed once in 2 s as before, and any node for at most a ninth of the time.

"A slow leader is slow on both routes" turned out to be false under overload. A relay's connection skipped the leader's read slots, and a direct probe waited behind large replies on its call stream.
Executors then moved to relays, which cost the leader more for each call. A relayed request now waits for a read slot too, and the route stays direct if any reply has arrived during the relayed probes.

## A leader that drops large packets

Heartbeats have their own connection and are small, so the leader kept its followers. Our first plan was to resign when the commit index stalls. Reading the case
through showed that it would not have worked: executors' large requests never reach such a leader, so its log holds only ticks, which are small and commit.
It also needed a timeout that tells a broken link from a large entry on a slow one.

Instead, the receiver of each Raft stream pads its answer to the upgrade, and one keepalive a second, to 9,000 bytes. TCP delivers in order, so on a link that drops them the
stream's existing timeout of 3 s fires, and the stream cannot be opened again. The partial failure becomes a full one, which Raft handles. That covers either direction alone,
changes nothing in the core, and works with older senders, which discard what they read. It costs 18 kB/s for each peer and direction. The first commit took 3.5 to 3.8 s.
The executor's probe is padded for the same reason.

The test's proxy stands for such a link by stopping a connection at its first read of over 1,000 bytes. One run in a network namespace, where nftables
dropped such packets on the leader's ports, committed after 3.5 s.

## Stalled readers of manifests

One limit of 16 bounded both the processor time and the memory of whole manifests, and a reader that stopped kept its slot. A write timeout alone would still block cold mounts
for its length, and a short one would break slow links. The limit is now two: 16 scans, whose slot a stream gives up while it waits over 50 ms for its reader, and 256 streams, which
end after 30 s without progress.

256 stalled readers then blocked cold mounts for those 30 s. A stream that waits 1 s for its reader now moves to one of 256 further slots, and ends only if none is free.

## An unmount that waited for another executor

`unmount` once blocked for 60 s while another executor of the machine was stopped. We suspected the scan of `/proc`, since a process that waits for FUSE can hold its memory map's lock.
Nine kinds of blocked process (reads, page faults, `exec`, `sync` and others) did not reproduce it, inside a sandbox's namespace or outside. A `chmod` of a directory in the lazy mount did, at once, as did an `unlink` in one and a rename of one.

To copy a directory up, overlayfs takes the rename lock of the upper file system, and then lists the lower directory's extended attributes, which is a request to the FUSE server.
Every rename between two directories of that file system waits behind it, and an unmount moved its state into `trash/`. It now renames it within `mounts/`, which takes no such lock.

The lock is the kernel's, so other users of it on that file system still waited until the executor resumed or died. [Mounts on demand](on-demand.md) ended that: an image's metadata needs no server,
and overlayfs copies a file's data into an `O_TMPFILE` or into the existing upper file, without that lock. `TestWaitingRunsBlockNoOtherMount` renames, commits, rebases and unmounts beside both kinds of waiting copy-up.
