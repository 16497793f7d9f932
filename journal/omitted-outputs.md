# Omitted outputs are not saved

**Problem.** An omitted output entered the mount's saved tree, marked as diverged, so that it did not block `unmount`. It was then never a change again.
`diverged` meant merged or omitted, and six functions guessed which: they wrote parents again, repeated deletions, and asked storage whether an output might be a moved file.

| option | result |
| --- | --- |
| Keep the entry, add a flag, and list it as a change once it is named. | Not built. The saved tree would still lack storage's version, which a deletion and a merge need, so the six functions would stay. |
| Leave it unsaved, and send it again in each commit. | Not built. Each commit would upload `node_modules` for storage to drop it, and `unmount` would refuse. |
| Leave it unsaved, and remember that storage has omitted on this base. | Chosen. The six functions are gone. |

Once another commit has come after the base, storage omits every optional change until a rebase. So the executor can do the same, with the same decision of what is optional.
A change that stops being optional is simply saved. `TestOmissionDoesNotChangeALaterSave` checks that `commit; commit --save P` equals `commit --save P`.
`TestRandomOmissionsHideNothingFromALaterSave` does so without a cluster, and two planted mistakes failed it.

## What it took beyond that

- **A merge skips every optional change,** also with `--merge`. Before, it sent some of them for storage to omit, and each reader had both cases.
- **A file that yields stays unsaved, and a deletion that yields counts as merged.** A deletion alone is never optional, so it would block `unmount` for good.
- **A live rebase must still count them as the mount's changes.** It leaves other differences in place, and they would then pass as built from the new base.
- **Early uploads skip them, and a checkpoint forms no copy group for them.**
- **A gap in the record of renames.** The first version showed all omitted outputs to the check of moves whenever a source was deleted. A tester found that every later deletion in a fork then needed `--omit .`.
  [Their digest](bugs/omitted-output-blocks-later-fork-deletions.md) shows that they are older than the deletion.
- **Records of earlier releases.** The first conversion gave each path the entry of the mount's generation, on the guess that a wrong one only causes a conflict. [It also made deltas invalid](bugs/upgraded-mount-cannot-delete-its-outputs.md).

## Cost

The command line on one shared machine under heavy load, alternating, three runs each. Times are in seconds, and include the start of the process.

| | 6d97976 | now |
| --- | --- | --- |
| first commit, which omits 20,000 files | 1.26, 0.78, 0.89 | 1.16, 0.97, 1.01 |
| a later commit of one file beside them, median of 5 | 0.13, 0.07, 0.10 | 0.35, 0.30, 0.25 |
| `status` beside them | 0.06, 0.04, 0.04 | 0.14, 0.13, 0.13 |

On an idle machine of 32 cores, the later commit took 103, 91 and 85 ms. Joining each path once, and comparing only names that can be sidecars, made that 81, 81 and 85 ms (medians of 41, alternating).
The rest is about a dozen passes over the omitted paths, none above a quarter of the time. Skipping a subtree that is unchanged since its omission was not built:
ignore files, Git's index, flags and moves all decide whether it is still optional, and a job changes the index before most commits.

An omitted file that is open for writing now makes each commit `busy`, as it does the first. `--allow-open-files` copies omitted files again.
