# Python and TypeScript failed obscurely on an older executor, or had options ignored

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** On 53cc2b5, Python's `mount` raised `unknown field`, and TypeScript's commit with a message was `internal`. TypeScript's other options, and the preconditions of Python's `run`, were dropped silently.
- **Cause:** No test ran these clients against a release. TypeScript sent binary messages, whose unknown fields a server ignores.
- **Fix:** Every call works with 6d97976. An older executor refuses what it does not know, and the error names the upgrade. [TypeScript sends JSON](../unknown-fields.md#python-and-typescript) for that.
- **Cost:** TypeScript, like Python, can mount on 53cc2b5 only with `complete`.
- **Test:** `TestResultsWithThePreviousRelease` and `TestOlderExecutorIgnoresNoOption` in `test/conformance`.
