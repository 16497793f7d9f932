# The clients' `run` discarded the only copy of the work, or left a mount that no result named

**Found by** an independent tester (a model).

**Symptom.** A rerun that failed without changes, and could not be unmounted, replaced the first execution's mount. A mount whose reply was lost stayed without `kept_path`.
In Python, a rerun dropped the preconditions of an iterator, a relative scratch directory broke after `chdir`, and a `with` block hid a moved mount.

**Cause.** Every failure of an unmount was taken for "has changes", and in Python every `not_found` for "is gone".

**Fix.** A mount supersedes the kept one only if it is known to have changes. One that cannot be removed becomes `kept_path`, or is named in the error.
After `not_found`, Python checks the list of mounts.

**Cost.** One more call after a failed unmount.

**Test.** `TestFailedRerunWithoutChangesKeepsTheFirstExecution`, `TestRunNamesAMountWhoseReplyWasLost` and `clients/python/tests/test_outcomes.py`.
