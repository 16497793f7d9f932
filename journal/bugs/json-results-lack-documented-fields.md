# JSON results lacked documented fields

**Found by** an independent tester (a model).

**Symptom.** `cleanup` listed a kept mount without `path_base64`, and a `run` that was refused at its start printed `"skipped": null` or no result.

**Cause.** The kept mount had no encoder of its own, and the early returns of `run` built no result.

**Fix.** It has one, and every error of `run` after its command line comes with an empty result.

**Cost.** None.

**Test.** `TestKeptMountHasItsRawPath` and `test/script/testdata/shared/run.txtar`.
