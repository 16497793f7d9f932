# Collection could drop the only readable copy of a chunk

- **Found by:** a model, in a review of everything that deletes data.
- **Symptom:** A pack was damaged beyond repair, and its content was committed again. Collection then deleted the new copy.
- **Cause:** Of two copies, collection keeps the one in the larger or more shared pack, and it read only that pack's index.
- **Fix:** Before a copy is dropped, the frame with the remaining one is read and verified. If that fails, the other copy stays, or a purge waits.
- **Cost:** One frame read for each frame with a duplicate; not measured.
- **Tests:** `TestCollectionKeepsTheOnlyReadableCopyOfAChunk`.
