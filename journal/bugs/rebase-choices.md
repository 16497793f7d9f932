# A rebase's choice lost files that it did not name

**Found by** an independent tester (a model), in four cases.

| how it showed | cause | fix |
| --- | --- | --- |
| `--ours notes/a` deleted upstream's file `notes`, and `--theirs notes/b` the mount's. | Restoring a path's ancestors overwrote whatever stood there. | An ancestor that is a file or link is a conflict of its own, unless the same side is chosen for it. |
| `--theirs d --ours d/m` kept `d/z` and dropped `d/a`, after upstream deleted `d`. | The paths after `d/m` saw the directory that it had restored. | A restored directory still counts as missing for its other entries. |
| `--theirs "$UNSET"` dropped every conflicting change. `commit --path ""` saved everything. | An empty path was cleaned to the root. | The executor refuses it, for every client. |
| `--merge text --ours GROUP` cut a merged file to another version's length, or crashed the executor. | A group that wrongly covered its whole directory replaced the entry of a file that had been merged, and kept the merged content. | A glob's group has only its matches, and groups are resolved before single paths. |

**Cost.** None, but that those rebases need one more choice.

**Test.** `TestChoicesLoseNothingUnnamed` in `test/writeback`.
