# Telling "never applied" from "may be applied" in a client

## Problem

Exit code 75 promises that a request will never be applied, and 76 that it may be. A wrong 75 makes a supervisor repeat work that was
saved. A needless 76 sends it down the slow path of resolving a commit that does not exist.

## Was anything sent?

| rule | flaw |
| --- | --- |
| a dial error means unsent | A pooled connection can deliver the request before a later dial fails, and a call cancelled before its dial has no dial error. |
| `httptrace.GotConn` means sent | Safe, but after an executor restart the write on a dead pooled connection fails with nothing sent, and would be reported as 76. |
| **count the writes on the call's connections** | Chosen. A write is counted before the system call and uncounted if it moved no byte, so a race errs towards 76. |

The Python client opens a connection for each call, and counts a request as sent once all of it is written.

A test found a case that I had assumed away. When a request cannot be encoded, as with a name that is not UTF-8, Connect still sends an
empty request and then returns the encoding error. The client reported `outcome_unknown`, correctly by its own rule. It now encodes first.

## Deadlines

If the executor and the client share a deadline, the client always gives up first, and every mount during an outage exits 76. The client
therefore sends a deadline that is earlier by a fifth of the timeout, and by at most 1 s. The executor's verdict then arrives in time.

There is no default timeout, because an import of 100 GB is one call. The executor bounds an outage instead.

## Reruns

`run --retries` keeps a refused execution's mount until the next execution is saved or has changes of its own. Discarding it first is
simpler, but loses the only copy of the work if the next mount fails, and would lengthen the time for which the reservation is held.
