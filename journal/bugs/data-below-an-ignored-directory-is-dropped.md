# `data/target/` was dropped because `/data/` was ignored

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Under the agent profile, an edit of `data/target/labels.csv` was omitted beside any commit, and on any branch.
- **Cause:** An ignored ancestor counted as ignoring the match.
- **Fix:** The match must be the outermost ignored path. A pattern `target/` beside `/data/` does not suffice, because Git never applies it there.
- **Cost:** Outputs below another ignored directory are saved, like the rest of that directory.
- **Test:** `TestChangeIsSavedUnlessAllEvidenceMakesItOptional` in `test/writeback`, and `TestOnlyChangesThatTheModelAllowsAreOmittedOrYield` in `internal/executor/merge`.
