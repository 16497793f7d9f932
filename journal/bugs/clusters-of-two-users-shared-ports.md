# Development clusters of two users could get the same ports

- **Status:** fixed.
- **Found by:** CI, in `TestRunWithoutPrivilegeIsIsolated`.
- **Symptom:** `dev up` reported a ready cluster whose executor had no socket.
- **Cause:** Each user saw only its own claims of port blocks, so it could take a block of another user's cluster that was stopped or about to start.
  That cluster's node then answers the readiness probe. This is inferred: the nodes' logs were not kept.
- **Fix:** Claims are readable by all users. A user records its claim, and withdraws it if another user has one.
  A `/tmp/snapws-ports-UID` that an earlier release made stays private until it is removed.
- **Cost:** Other users can read the paths of clusters, as they can in the process list.
- **Test:** `TestUsersDoNotShareAPortBlock`.
