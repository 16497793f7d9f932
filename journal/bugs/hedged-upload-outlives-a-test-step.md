# A hedged upload left a file that a test counted

**Fixed, in the test fixture.** `TestInvalidRecordStopsNoScan` failed in one of ten runs on a busy machine, with six shard files for five.

An upload sends a third replica when its second is 20 ms late, and cancels the slower request. A node can still store that
request after the upload has returned. The product's next sweep deletes such a file, but about twenty tests count files at
a fixed step.

Hedging every upload at once did not reproduce it, because the cancelled requests ended before the next step. A random delay
of up to 400 ms in a quarter of the `PUT` requests did, in 77 of 320 runs. `packtest` now hedges uploads only while a node has an
injected fault. With the same delays, none of 320 runs failed.

`TestUploadHedgesAroundSilentNodes` had the same cause, once in 21 runs: with three dead nodes, the delay cancelled a slow healthy
replica, and the repeat found that shard still being written, so the error was `busy`. A dead node fails at once and needs no hedge, so
only a fault that can delay a request turns hedging on. With a random 150 ms in each write, 26 of 100 runs failed before, and none after.
