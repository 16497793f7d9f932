# An empty commit reported a superseded result

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Commit A was applied, commit B had a key and no changes, and both lost their replies. A repeat of B exited 0. The next empty commit without a key returned A's result, with `changed: true` (C10). Nothing was lost.
- **Cause:** B's acknowledgement removes A's unreported outcome, but only B's first response asked for one.
- **Fix:** A repeat asks for an acknowledgement if its stored response is later than the unreported outcome. The repeat of an earlier key leaves that outcome.
- **Cost:** One acknowledgement call for such a repeat.
- **Not covered:** If a third request is open during the repeat, A's outcome stays until that request is answered.
- **Test:** `TestRepeatedKeySupersedesOnlyAnEarlierUnreportedResult` in `test/writeback`.
