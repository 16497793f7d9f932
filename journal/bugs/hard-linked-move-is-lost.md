# An edited, hard-linked and moved file is lost

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** On the overlay backend, a run edits a saved file, links and moves it to two excluded or regenerable names, and creates its old path again. The commit exits 0 without either name.
- **Cause:** `FindFileOrigin` recognizes a copied-up file only if it has one link (X38).
- **Suggested fix:** Recognize each name of that inode.
- **Test:** None yet.
