# Concurrent mounts could nest

**Found by** an independent tester (a model).

**Symptom.** `mount private DIR/memory` and `mount shared DIR` both exited 0 when they overlapped in time, and the outer mount committed the inner one's files.

**Cause.** The mount table looked only for an outer entry. It relied on the target being empty, but an unfinished inner mount has no directory yet.

**Fix.** The table also refuses a directory that contains an entry.

**Cost.** Each mount scans the table, which has at most 16,384 entries. Not measured.

**Test.** `TestUnfinishedMountsCannotNest`.
