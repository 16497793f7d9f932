# The final check of a commit

**Problem.** Store rules, exclusions, a selection, private checkouts, replays, omissions and the merge each remove changes. Nothing compared what remained with what was captured, so an error in any of them was a loss with exit 0.

**Decision.** Package `disposition` derives the changes from the two trees again, and gets the writes, the records and the skipped paths exactly as storage, the mount and the caller will. It imports only `manifest`, and can only refuse:

- a change that is neither written, nor unselected, nor reported under a rule that leaves content out;
- a path that would count as saved without a write, or as saved verbatim with other content;
- a `--save` path that is left out or optional, and an excluded path that is not new;
- a result that is no tree, whether storage omits the optional changes or not.

It runs for each attempt, beside the upload if the commit is large, and for each commit with nothing to write. It reads its inputs in path order, and keeps only the changed directories.

**What it does not check.** Whether a rule was right to match. A second implementation of globs and of `.gitignore` would share the first one's misreadings, or refuse ordinary work where they differ. The models of each rule test that.
It covers neither `commit --to-fork`, which saves the whole capture, nor a rebase.

**What it found.** Three kinds of difference were dropped without a report: the side effects of a reader on a Git index or a log, the orphans of an invalid generation, and a refreshed index that a Git merge drops.
All are right, and are now passed to it by path. The third was missed in the first version, and refused a proposal in one test.

`TestCheckAgreesWithTheModel` gives random dispositions to 20,000 pairs of trees, with eight kinds of mistake.

**Cost.** A keyed commit of 50,000 new files took 2.13, 1.48 and 1.79 s, and with 6d97976 1.65, 1.19 and 1.66 s, alternating on an overloaded machine.
That includes every other change since that release, such as the digest of a keyed commit. The check was not timed by itself.
