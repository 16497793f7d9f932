# An upload for a stopped cell blocked its HTTP/2 connection

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** Another tenant's call on the same connection, for a healthy cell, took 9.3 s.
- **Cause:** The connection's window was as large as one stream's, so one unread upload filled it.
- **Fix:** The connection's window covers those of all its streams.
- **Cost:** Each stalled upload buffers 1 MiB, as it did on a connection of its own.
- **Tests:** `TestStalledUploadsStopNoOtherCallOfTheirConnection`.
