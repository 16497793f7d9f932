# A repeated fork merge named a generation without the work

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A merge without changes gave the generation that the fork was made from.
- **Cause:** The merge's state had no last commit.
- **Fix:** It gives the head that it has read, which has every earlier merge.
- **Cost:** One read for the generation's ID.
- **Test:** `TestLaterForkMerges/repeat`.
