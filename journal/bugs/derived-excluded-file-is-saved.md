# An excluded file that resembles a deleted one is saved

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](replaced-and-restored-moves-were-lost.md).
- **Trigger:** A run deletes a saved file, and a new excluded file has over half of its content, as after `cp .env.example .env; echo secret >> .env; rm .env.example`.
- **Cause:** The file counts as the deleted one's move, because `sed -i` and `mv` leave the same inodes, bytes and times (X37).
- **Fix:** A new excluded path is never saved, and no content is compared ([the rename record](../rename-record.md)).
- **Test:** `TestExcludedSecretIsNeverSaved` in `test/writeback`.
