# A rerun executes a third time after a change of leader

- **Status:** open.
- **Found by:** a model that examined the first release's recorded caveats.
- **Symptom:** A rerun of `run --retries 5` held its reservation, a second run waited for it, and the leader was killed. The first executed three times in 4 of 4 tries, and twice without the kill (X20). Nothing was lost.
- **Cause:** Reservations are only in the leader's memory. The holder renews every 500 ms, and the waiter's request can reach the new leader first.
- **Suggested fix:** Let a new leader accept only renewals of granted reservations for its first 2 s. That was not tried.
- **Test:** `TestNewLeaderGrantsAHeldReservation` in `test/knownbugs`, as an expected failure.
