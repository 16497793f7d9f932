# New work on a replayed path was skipped

- **Found by** an independent tester (a model), in [an unreleased fix](replayed-step-is-saved-twice.md).
- **Symptom.** A rerun replayed `state=on` and `state=off`, and then wrote `state=on`: exit 0, and the head kept `off`. After a replayed `mv a b`, a new `mv b c` left both `b` and `c` in the head.
- **Cause.** The content of every earlier replay of a path stayed skippable. A replayed path without a change counted as undone, although the head had it.
- **Fix.** Only a path's last replay can be skipped, and once a replayed change is undone, none of the others can. Those commits are refused.
- **Cost.** Eight more bytes for each replayed path. A run that undoes a part of a replayed step must undo the rest too.
- **Fixed separately.** [A deletion alone](deletion-of-a-replayed-file-is-dropped.md).
- **Test.** `TestNewWorkOnAReplayedPathIsNotSkipped`. Each of its two cases fails without the fix.
