# A disk quota that `statfs` does not show stopped the cluster

- **Status:** fixed.
- **Found by:** a tester (a model), twice, and then reproduced with a Btrfs quota of 120 MB on each of three nodes.
- **Symptom:** After uploads got `no_space`, 177 small imports still succeeded. Then every node's log waited for space, and `mount`, `delete` and `gc` failed until the quota was raised.
- **Cause:** The leader refused new data only by the free space. Under such a quota, commits used up the reserve that deletions need. Each attempt to allocate the reserve again also kept whatever part of it fitted.
- **Fix:** A node whose reserve does not fit, although the file system reports room, counts as full, and removes the partial file. The same script then got `no_space` after 16 imports, and `delete` and `gc` freed the space in both rounds.
- **Cost:** A quota must leave room for the reserve, which is 64 MiB at most, or the node accepts no data.
- **Limit:** Uploads can still take the released space. Their commits are refused, and the sweep deletes them.
- **Test:** `TestReserveThatDoesNotFitShowsAQuota`.
