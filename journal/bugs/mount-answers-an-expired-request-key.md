# A mount answered a request key from its own table, wrongly

**Found by** four independent testers (models).

**Symptom.** A key that storage had freed still returned the old generation, and saved nothing. A rebase lost the table. A repeat lacked `replayed`, also in text and
for `--to-fork`, where it exited 0 for a deleted fork.

**Cause.** The mount's responses never expired, and were stored under an ID that a rebase replaces.

**Fix.** A stored response counts only if storage still has the key. A rebase copies the responses, and text output names a replay. `replayed` in JSON, and `not_found`
for a deleted fork, had already been added.

**Cost.** A repeat on the same mount needs storage, and exits 76 without it.

**Test.** `TestRequestKeyOnItsOwnMount`.
