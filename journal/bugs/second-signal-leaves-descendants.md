# A second signal ended `run` and left its descendants

**Found by** an independent tester (a model).

**Symptom.** After two signals within 5 s, `snapws` died without a result, and descendants went on writing in a mount that nothing named.

**Cause.** The first signal restored the default action, as it does for every command.

**Fix.** `run` keeps handling the signals. Killing at the second one was rejected, because `timeout` sends each signal twice.

**Cost.** A second Ctrl-C no longer shortens the 5 s before `SIGKILL`.

**Test.** `test/script/testdata/shared/run-signals.txtar`.
