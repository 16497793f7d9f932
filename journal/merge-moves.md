# Merges infer no moves

## Problem

A commit records a move as a deletion and an addition. The merge guessed the source of an edited file from inodes, times, shared lines and the other files of its directory.
Each of five fixes left a history with the same trees and another right answer. In the last one, a union restored a line that one side had redacted.
`rebase --theirs` dropped both names of a moved file, and a directory that two commits deleted and recreated accepted an addition meant for the old one.

## Rules

[A later decision](move-targets.md) makes every deletion on both sides conflict. The first rule below now matters only for a commit of some paths.

| rule | rejected alternative | cost |
| --- | --- | --- |
| A non-empty file that both sides deleted conflicts if any content is merged. A commit of some paths counts the unselected half too. | The [rename record](rename-record.md) shows only this side's moves, and none made by `sed … a > x; rm a`. | The same move with one edit conflicts, and [an unrelated union](bugs/common-deletion-blocks-a-union.md) needs a rebase. |
| A choice that drops one side's content needs a decision on that side's deletions. | Restoring by default undoes intended deletions, such as that of a secret. | One more flag where a side deleted a file whose content remains nowhere. |
| A directory's row names its creation, and an addition names the mount's base of its parent. | Storage alone cannot tell which creation a mount has saved or shared. [Searching the rows](bugs/recreated-directory-accepts-a-stale-addition.md) fails after collection. | One row lookup for each directory that gains an entry after a concurrent commit. |

Two comparisons of whole digests remain: the same unchanged move merges, and moves to different names conflict.
The executor sends no parent base for Git and regenerable directories, which their tools remove and recreate. Directories from before format version 4 have no creation, and never conflict by this rule.

## Cost

Three alternating runs, on 32 cores at a load of 210, showed no difference from release 53cc2b5. A commit of 5,000 additions after another commit took 419 to 498 ms, against 487 to 554.
`rebase --theirs` of one file among 5,000 took 153 to 208 ms, against 167 to 227. [Ordinary work](rename-record.md#refusals-in-ordinary-work) met no new refusal, but that count has no merge or rebase.

## Tests

`TestRandomMergesRestoreAndRepeatNoLine` and `TestRandomChoicesLoseNoMovedFile` in `internal/executor/merge` check the first two rules on 7,000 seeded pairs of histories.
`TestRandomHistoriesMatchTheModel` in `internal/storage/state` checks creations against whole trees, with stages and collection. The fault suite's model has the same rule.
