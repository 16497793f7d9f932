# A `put` of the content of a lost file is acknowledged and unreadable

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** `declare-lost`, or the restore of a salvaged backup, has lost a file. A `put` of a good copy to another path exits 0. `cat` of that path gives `not_found` after the restore, and exits 75 after the override.
  `verify` does not name the new path. A `put` stores the bytes only after every path with that content is deleted.
- **Cause** (from the code): The executor omits the chunks that the base generation has, and the leader does not check that they are readable.
  `CheckNoLostPack` [covers](fork-shares-a-lost-pack.md) only the packs that a delta lists, and a fork's parent.
- **Suggested fix:** The leader refuses a delta that references a chunk without a readable copy, and the executor then uploads every chunk of that file.
  A rename of a lost file has no bytes to upload, so it must stay possible.
- **Test:** `TestPutOfLostContentIsUnreadable` in `test/backup`, as an expected failure. It covers the restore.
