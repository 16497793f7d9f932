# The second merge of a fork saved an excluded path

**Cause.** A merge took every path of the fork's last merged generation for saved, also one that the earlier merge had skipped as excluded.
Its next change was therefore saved, as that of a `.env` with a secret, and `--save` of an unchanged one did nothing.

**Fix.** An excluded path that the source's head lacks is still new.

**Test.** `TestForkMerges/Excluded` in `test/nomount`.
