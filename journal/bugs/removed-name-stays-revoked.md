# A removed storage node's name could not be used again

- **Found by:** an independent tester (a model).
- **Symptom:** A replacement with the name of a removed node was refused as revoked. Release 1e12859 allowed it.
- **Cause:** `cluster remove` revoked the name, because a certificate had nothing else that told two nodes apart.
- **Fix:** `cluster issue` puts a storage node's ID into its certificate. At format version 3 a removal revokes the name only with that ID, and without any ID.
- **Cost:** A name that was removed at version 2 stays revoked, because that record looks like one of `cluster revoke`. Executors of 9f07e9e go on serving a node that is removed at version 3.
  A removal no longer revokes another identity of that name that was issued and never joined.
- **Found by its test:** a member that joined and was removed between two ticks was never revoked. A removal now starts with a tick.
- **Tests:** `TestNewNodeTakesTheNameOfARemovedOne`, `TestVersion2RevokesTheNameOfARemovedMember`.
