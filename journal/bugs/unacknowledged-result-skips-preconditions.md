# An unacknowledged result exempted any precondition

**Cause.** A commit without changes and without a key was taken for a repeat while an earlier result was unacknowledged, and none of its preconditions was judged.

**Fix.** It is no repeat if it has a precondition that the earlier commit lacked.

**Not covered.** One with the same preconditions, or with tracked reads alone, cannot be told from a repeat, and [reports the earlier result](lost-call-leaves-no-record.md).

**Test.** `TestUnacknowledgedResultExemptsNoNewPrecondition` in `test/writeback`.
