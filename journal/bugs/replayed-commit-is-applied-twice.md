# The commit after exit 76 applied work whose key another mount had used

**Found by** three independent testers (models).

**Symptom.** After a rerun elsewhere with the same key, a plain `commit` on the first mount made a second generation with the same work.

**Cause.** A replayed result saves no paths, so the same changes looked like later ones, and were committed without the key.

**Fix.** A replayed result ends the call. The mount remembers it, and refuses a commit without a new key as `already_exists`.

**Cost.** Saving such a mount anyway needs `--request-id` or `--to-fork`.

**Test.** `TestPlainCommitAfterALostReply`, case "replayed".
