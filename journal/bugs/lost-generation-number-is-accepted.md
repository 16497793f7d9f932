# `put` overwrites a commit, and `watch` skips generations, after storage lost history

- **Status:** open.
- **Found by:** the developer (a model) who fixed [the related bug](watch-skips-reused-generations.md).
- **Trigger:** A caller has read generation N. `declare-lost` or a restore loses it, and a new commit gets that number. `put --base-generation N` and a new `watch --after N` take it for the one that was read, also with `--workspace-id`.
- **Cause:** The request has only a workspace ID and a number, and a loss changes neither (P3, W3, W6).
- **Suggested fix:** Return the fence index or the generation's digest with each read, and accept it in both commands. No fix was tried.
- **Test:** `TestWatchAndPutAcceptALostGenerationNumber` in `test/backup`, as an expected failure.
