# The deletion of a file that a replayed step created is not saved

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** A rerun from the first run's generation replays the step that created a file, and then deletes it. The commit exits 0, and the head keeps the file.
- **Cause:** The mount's base lacks the file, so the mount has no change there (P1).
- **Suggested fix:** Keep the path covered while the head has it, and refuse the commit.
- **Test:** None yet.
