# A fork merges completely

**Problem.** A fork records one mark: the generation that it last merged. A merge could skip excluded paths, a private checkout and outputs, and the next one guessed which, from the current rules and the head.
Wrong guesses duplicated lines, restored deletions and saved a secret.

| option | result |
| --- | --- |
| Store the skipped paths with the mark. | Not built. The list has no bound, and a checkout needs a second pinned generation. |
| Decide from the head's history alone. | Exact only in one direction: a path that no commit has changed since the fork was not saved. Once another commit has changed it, either ancestor can be wrong. One duplicates lines, and the other drops them. |
| Refuse a merge that would skip. | Chosen for excluded paths and checkouts. A fork inherits its source's rules, so ordinary work has neither. |

Outputs cannot be refused, since any other commit omits them. For those the second option applies, with a conflict where it cannot tell:

| an output at the mark | counts as |
| --- | --- |
| The head has it. | saved |
| No commit has changed its path since the fork. | unsaved |
| Another commit has changed it. | unsaved, with an unknown ancestor. It is omitted again, and conflicts if it must be saved. |

The first version had the last row only for `--save`. A tester made the output a move's target, and tracked it with Git: both lost it. It is now decided once, in `forkhistory.go`, and the commit's own rules do the rest.

`TestForkMergesEqualAMountOrAreRejected` sends one history through a fork and through a mount.
`TestRandomForkHistoriesGiveTheAncestorOfAMount` compares the ancestors for 2,000 seeded histories without a cluster. Two planted mistakes failed it.
