# `put` overwrites a commit, and `watch` skips generations, after storage lost history

- **Status:** fixed.
- **Found by:** the developer (a model) who fixed [the related bug](watch-skips-reused-generations.md).
- **Trigger:** A caller has read generation N. `declare-lost` or a restore loses it, and a new commit gets that number. `put --base-generation N` and a new `watch --after N` take it for the one that was read, also with `--workspace-id`.
- **Cause:** The request has only a workspace ID and a number, and a loss changes neither (P3, W3, W6).
- **Partial fix:** `ls`, `cat`, `put` and `watch` return `generation_id`, a hash of the generation's number, time and digest. `put` and `watch` take it, on the command line and in all three clients, and are `base_expired` for another generation.
  `put` compares it with the generation that it has pinned, and `watch` after it has read the fence index, so the fence covers a later loss. A generation that survived stays a valid base.
  Without an ID, `watch --after N` is `base_expired` if storage has ever recovered from a loss and N exceeds the head.
- **Rejected:** The fence index as the ID: two restores of one backup get the same one.
  An ID that the client remembers: callers of one client can have read different generations N, and the command line keeps nothing between calls.
- **Cost:** 16 bytes in each message, and one more read at the start of a `watch` with an ID. Such a watch is `base_expired` if generation N was collected, although N + 1 is retained.
  After a restore or an override, no watch can start after a future generation. An executor of an earlier release returns no ID. It ignores one from Go or the command line, and refuses one from Python.
- **Why no fix without the ID:** A caller that has read the new generation N sends the same bytes to the same state, so any rule either accepts both or refuses both.
  The surviving state is the same however many commits were lost, so every number above its head is suspect, without a time limit. Refusing those would stop every existing program for good after one restore.
  Skipping them would need that unknown bound, and break the promise that generations have no gaps (P4).
- **Closed by:** `put` and `watch --after N` require the generation ID, which every result with a generation now has. That breaks scripts that pass a bare number, and is the only way to distinguish the two callers.
- **Test:** `TestGenerationIDRefusesALostGeneration` in `test/backup`, and `test_generation_id_refuses_another_generation`.
