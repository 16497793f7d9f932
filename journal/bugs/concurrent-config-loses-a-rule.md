# Concurrent `config` commands lost a rule

- **Found by** four independent testers (models).
- **Symptom.** `config --atomic` and `config --exclude` ran together and exited 0, and one kind was empty.
- **Cause.** The command read all rules and wrote all of them back.
- **Fix.** `UpdateRules` names the kinds to keep, and storage merges them in the log entry. It is a procedure of its own, because an older executor would ignore a new field and clear those kinds.
- **Cost.** A `config` that changes rules exits 75 until format version 2 is active, and 1 through an executor of the release. Falling back to a read and a write would keep the loss.
- **Tests.** `TestConcurrentConfigCommandsKeepEveryKind`, `test_update_rules_keeps_the_other_kinds`.
