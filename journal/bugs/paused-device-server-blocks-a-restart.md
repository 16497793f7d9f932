# An executor does not start while its device server is paused

**Found by** an independent tester (a model). **Open.**

**Symptom.** A device server is stopped with SIGSTOP, and its executor is restarted. The executor exits 1 after 20 s with "the device server of ... does not answer",
so none of its mounts can commit, complete ones included. Nothing is lost: resume the server, and start the executor again.

**Cause.** `device.Open` needs the server's handshake, which hands over the incomplete segments that running mounts read. `fetch.Open` takes them as an argument.

**Why no fix.** None was tried; this is from the code. An executor that started without the handshake would open its cache without those segments, and a later `reconnect` closes what the server hands over,
because it assumes that this process has them. Nothing would then fill the files that those mounts read. A fix has to adopt segments into an open cache, and defer the recovery of incomplete mounts until then.
Killing the paused server instead would fail the reads of running mounts, which now only wait.

**Test.** `TestPausedDeviceServerBlocksAnExecutorRestart` in `test/ondemand`, as an expected failure. It also checks that the mount commits once the server is resumed.
