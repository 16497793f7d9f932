# An executor skips a purge that came between two losses

- **Status:** open. It is shown on the state machine, and not on a running cluster.
- **Found by:** a model that read the code.
- **Trigger:** An executor erases for a purge, and goes down. `declare-lost` loses that purge. At format version 2, another purge finishes at a log index no higher than the lost one's.
  A second override follows before the executor returns. Its cache keeps the content of the second purge, and `remaining` does not name it (Q4, Q5).
- **Cause:** Version 2 records only the newest fence index, and none in a purge's record. So `ListPurges` takes the second purge for one from before both fences, which the executor has erased.
- **Rejected:** Listing every such purge again. [That erased the last copy of a file](purge-trusted-indexes-of-a-lost-log.md) after a single override.
- **Suggested fix:** Let the executor record which purges it has erased, instead of one log index. No fix was tried.
- **Test:** `TestPurgeBetweenTwoFencesIsNotListedAtVersion2` in `internal/storage/state`, as an expected failure.
