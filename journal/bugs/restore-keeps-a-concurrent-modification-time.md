# `restore` kept a concurrent commit's modification time

- **Status:** fixed. One case is left before format version 5 is active.
- **Found by:** `TestPromisesHoldBesideSlowExecutors`, in one of three whole runs. An independent tester (a model) reproduced it in 6 and 7 of 60 restores.
- **Symptom:** `diff WS N RESTORED` listed a `touched` file, so a restored output could look newer than its source.
- **Cause:** A restore sends the difference from one head, under a precondition on the root. A commit of only times updates no summary, so that precondition did not see it.
- **Fix:** A restore names its head (`Commit.expected_head`), and storage refuses any other when it publishes the commit.
  Before version 5, a restore reserves the workspace from its first attempt. If a commit still came between, because the reservation timed out, the restore is repeated.
  A keyed repetition has a key that is derived from the inexact generation, so a repeat of the call finds the last result.
- **Options for the time before version 5:**

  | option | result |
  | --- | --- |
  | Refuse every restore. | Right, but executors may be upgraded long before storage. |
  | Send every path, so that each time is overwritten. | Costs the whole workspace, and is still wrong: a staged time yields to a direct commit. |
  | Trip another rule of version 4. | None compares the head. Preconditions, listings, guards and copy groups all ignore time rows. |
  | Restore without the key, and claim it after an exact result. | A crash between the two restores twice, over later commits. |
  | Only reserve. | Exact without faults, and wrong after a pause of 2 s. |
  | Reserve, and repeat an inexact restore. | Chosen. |

- **Not covered:** Before version 5, if the reservation is lost, a time is committed, and the repetition then fails too, the call exits 76 and its keyed repeat returns the inexact generation.
  That repeat starts no repetition, because the previous release may have reported that generation long ago, and restoring again would undo later commits.
- **Cost:** At version 5, a concurrent commit of times costs a restore one more attempt. Before it, a restore waits for running reruns, and a lost reservation can add a generation.
- **Test:** `TestRestoreUndoesAConcurrentModificationTime` and `TestRestoreBeforeVersion5UndoesAConcurrentModificationTime` in `test/writeback`.
