# `commit --to-fork` acknowledged a fork that could not be read

- **Found by:** an independent tester (a model).
- **Symptom:** After `declare-lost`, `commit --to-fork` from a complete mount exited 0, and `verify` named unreadable files in the fork. The mount had the last copy.
- **Cause:** The fork inherited its mount's base, or shared the packs of that base, whether or not they were lost.
- **Fix:** The leader refuses both if a pack is lost, with the codes after which executors of every release upload the content.
- **Cost** (not measured): The leader lists the parent's packs once for each such fork. A mount that lacks the lost bytes cannot be saved as a fork until those files are deleted.
- **Tests:** `TestCommitToForkUploadsTheContentOfALostPack`, `TestLostPackIsNeitherSharedNorInherited`.
