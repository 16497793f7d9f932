# A rerun waited without a bound for a stalled executor

**Found by** an independent tester (a model).

**Symptom.** `run --retries N --call-timeout T` did not end while its executor was paused during the wait for a reservation.

**Cause.** The wait had just lost its timeout, because a queue can be longer than one call.

**Fix.** The clients probe the executor once in each timeout, and stop waiting when it does not answer.

**Cost.** One call for each timeout of the wait.

**Test.** `TestWaitForAReservationEndsIfTheExecutorStalls`.
