# A replaced container could not mount a workspace that was being fetched

**Found by** an independent tester (a model).

**Symptom.** An executor restarted in a new mount namespace while a lazy mount was incomplete. Every later mount and rebase of that workspace failed as `internal`.

**Cause.** The device server handed over an unnamed segment that was open on the old namespace's mount, and `linkat` across mounts gives `EXDEV`.

**Fix.** Such a segment counts as published and deleted: running mounts keep reading it, and new ones get a copy.

**Cost.** One copy of those segments; not measured.

**Test.** `TestSegmentsOfAnotherMountOfTheDataDirectoryStayUsable`.
