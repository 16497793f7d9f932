# An executor does not start while its device server is paused

**Found by** an independent tester (a model). **Fixed** for a server that an executor has started and a signal has stopped. **Open** for an external or a frozen one.

**Symptom.** A device server is stopped with SIGSTOP, and its executor is restarted. The executor exits 1 after 20 s with "the device server of ... does not answer",
so none of its mounts can commit, complete ones included. Nothing is lost: resume the server, and start the executor again.

**Cause.** `device.Open` needs the server's handshake, which hands over the incomplete segments that running mounts read. `fetch.Open` takes them as an argument.

**Fix.** While it waits for the handshake, the executor sends `SIGCONT` to its own server, as it does during the switch of a loop device.

**Why no fix for the others.** None was tried; this is from the code. An executor that started without the handshake would open its cache without those segments, and a later `reconnect` closes what the server hands over,
because it assumes that this process has them. Nothing would then fill the files that those mounts read. A fix has to adopt segments into an open cache, and defer the recovery of incomplete mounts until then.
Killing the paused server instead would fail the reads of running mounts, which now only wait.

**Tests.** `TestStartingExecutorResumesAStoppedServer` in `test/ondemand`, and `TestPausedExternalDeviceServerBlocksAnExecutorRestart` as an expected failure. That also checks that the mount commits once the server is resumed.
