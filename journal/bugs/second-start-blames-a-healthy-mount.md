# A second start after a power loss made a healthy mount `base_damaged`

**Found by** an independent tester (a model).

**Symptom.** An executor found its cache damaged after a power loss, and was restarted before storage returned. The mount came back with the right bytes, and could never commit.

**Cause.** The second process took the damage that the first had recorded for damage that a running mount had been exposed to.

**Fix.** A process that inherits an undamaged pin records that (`was_intact`), until it has recovered the mount. It costs one unsynced record for each mount and start.

**Test.** `TestSecondStartAfterAPowerLossDoesNotBlameTheMount`.
