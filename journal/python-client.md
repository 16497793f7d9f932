# The Python client's transport

## The problem

A rerun waits for a reservation on an open stream, calls the user's function, and cleans up after errors and cancellation. None of that may be
written twice, for blocking code and for asyncio. So an operation is a generator that receives each step's result or exception. Each client
supplies only two things: how to wait for a socket, and how to call the function.

The first client sent its calls through httpx. That also cost time: half a second before the first call, and up to 2 ms a call more than the Go client.

## Options

Medians of five alternating rounds, each the median of 300 runs of mount, one-file commit and unmount. Five storage nodes and an executor ran on
the same 8-core virtual machine, with Python 3.11. Rounds of one client differed by up to 2 ms. CPU is the client's, for one call, with a third of the run's file write.

| client | mount, ms | commit, ms | CPU, ms | import and construction, ms |
| --- | --- | --- | --- | --- |
| Go | 5.4 | 4.4 | | |
| httpx, blocking | 6.7 | 5.8 | 1.7 | 490 |
| httpx, asyncio | 7.3 | 6.4 | 2.6 | |
| **h11, blocking** | 6.3 | 5.3 | 1.2 | 88 |
| **h11, asyncio** | 6.3 | 5.4 | 1.3 | |
| own HTTP/1.0 parser, blocking | 5.7 | 4.8 | 0.8 | 60 |
| own HTTP/1.0 parser, asyncio | 6.1 | 5.1 | 1.0 | |

The own parser (c368f78's `_protocol.py`) was fastest, by 0.2 to 0.6 ms. It was dropped, because HTTP framing belongs in a library. h11 is the
parser under httpx, and does no I/O, so both clients share it. The remaining 0.9 ms is about the interpreter's time in the client and in h11.

A wrong guess: on a heavily loaded machine httpx took 1.8 to 5.4 ms of CPU for an empty call, which suggested that it cost more than a commit.
On a quiet one, replacing it gains 0.5 ms in blocking code and 1 ms with asyncio.

## One connection for each call

Connecting to a Unix socket needs no round trip, and the figures include it. Without a pool, the client is safe after a fork, and never writes to a connection
that a restarted executor has left. A request counts as sent only once all of it is written, so fewer failures are `outcome_unknown`.
Through a gateway each connection costs a TLS handshake, so reads keep theirs for 10 s, in the process that made it. One that the server has closed is discarded first. Sending a read again after a lost reply was tried, and broke the rule that a client repeats no call.
A mutation still has its own: on a closing connection its outcome would be unknown.
The timeout now bounds the whole call; httpx applied it to each read.

## What is still written by hand

Connect's framing is a five-byte header and a final message, about 20 lines here. An error's detail is binary Protocol Buffers even for a JSON client, and about 35 lines decode it.

| library | would replace | why not |
| --- | --- | --- |
| `connectrpc` | both, and h11 | Not tried: it is not on conda-forge, from which CI takes its Python packages. It has a blocking and an asyncio client, where this one has one generator for both. |
| `protobuf` 7.35 | the 35 lines | A native dependency whose version must suit generated code, in the caller's environment. Importing its runtime and JSON support took 29 to 38 ms of CPU. |

Try `connectrpc` again once it can be tested. It must reach a Unix socket, and say whether a failed request was sent, which separates `unavailable` from `outcome_unknown`.
