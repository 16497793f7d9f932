# Tests that can fail

## Problem

A review found tests that would pass with a bug: a checker that judged no refusal, a seed that left out 11 of 27 kinds of fault, and a default feature that no fault met.

## Gaps of the model

The first longer runs failed on correct behavior, at first in 2 of 7. Release 7 had changed the rules of commits, and the model in `test/history` had not followed. Each gap could fail any run of CI.

| the product | the model | now |
| --- | --- | --- |
| A precondition also follows the links that the run has made. | It followed only the saved links. | It follows both. |
| An unchanged file to which a deleted one [may have moved](move-targets.md) is a dependency. | It called that conflict false. | It allows that conflict. It has no record of renames, so it cannot require it. |
| A precondition covers a link that another commit creates on its way. | It had no such rule. This was found by reading. | It has. |
| A rebase makes incoming files newer than the time that the previous one gave to the journal. | It does not record that file's time, so its upper bound was too low. | It carries the bound over. |

The workload had a gap too. After a `commit --abort` with an unknown outcome, a job sent a plain `commit`, and the checker required the dropped precondition of it.
That failed 3 of 13 runs on a disk, where the abort's sync outlasts a short timeout. The job now repeats its options.
