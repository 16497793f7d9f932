# Results that storage has not judged

**Problem.** Storage judges an attempt in one order: request key, copy group, preconditions, changes. The executor also ends commits by itself, with a refusal or with nothing to write,
and each of those returns repeated some of the checks. Testers found seven bugs in what they left out: a saved commit's repeat exited 1, a precondition was skipped, and a key was taken outside the protocol.

| option | result |
| --- | --- |
| Patch each return. | A prototype did. It passed the scripts that it was written for, and every new refusal would need the lookup again. |
| Look the key up before anything else. | Not built. It adds a read to every keyed commit, and another mount can still take the key during the plan. |
| Check after the fact, in one place. | Chosen. A success costs nothing, and a keyed refusal one read. |

`resolveRejection` gets every error of a commit, and `finishUnchanged` is the only success without a write. Three lookups and two special commands are gone.

**The replay is an attempt without a payload.** A mount must record which of its changes were replayed, and that happens when a pending attempt gets its result.
The earlier code therefore sent the whole commit again, which a quota can refuse. An attempt with only the key can do nothing but replay: if the key has expired since its lookup, storage rejects it as invalid.
With `unchanged_generation`, the same attempt takes the key for an empty commit.

**A failed lookup exits 76.** So with storage down, a keyed commit that the executor could refuse at once now waits for its timeout. Exit 1 would say that nothing was committed, which it cannot know.

**Selections.** Storage accepts a repeat whose arguments are a subset of the first's. Adding `--path` to them would refuse the repeat of a commit that 6d97976 recorded without.
So a marker says that the paths were recorded, and after a refusal the executor looks the key up without them.

**A wrong guess.** `superseded` was meant to apply to every unchanged result. A copy without changes claims nothing, so it applies only if a merge has resolved changes.

`TestRepeatReturnsTheFirstResultInAnyState` repeats each kind of keyed request after the state has changed.
