# Some bugs of the last release last until the upgrade is complete

- **Status:** open.
- **Found by:** the developer (a model) who fixed the related bug.
- **Trigger:** Keep one storage node at 1e12859. Two mounts create `queue/` and commit, and the first deletes it: exit 0 (P3). A commit of over 1,024 paths can likewise orphan a concurrent commit's file.
  A rebase unpins its mount's commits, a raised retention misses a generation, `base_expired` uses up a request ID, and `declare-lost` refuses no earlier mount.
  At any version, the release's `config` replaces all kinds of rule, and clients that do not acknowledge a result lose it with its reply.
  Until version 2, `config` with a rule flag is refused, and `unmount --discard`, `rebase` and `checkpoint` of a mount with a pending commit exit 76 on a healthy cluster.
- **Cause:** Version 1 must apply the log exactly as the release does, or a mixed cluster would diverge.
- **Suggested fix:** None in the state machine. The leader could refuse the affected commits until version 2 is active.
- **Test:** `TestVersion1DeletesADirectoryThatAnotherCommitCreated` in `test/knownbugs`, as an expected failure.
