# One decision says which changes are optional

## Problem

Independent testers (models) found eight ways to lose a file or corrupt a package with exit 0, all through regenerable paths.
About 50 lines in 17 files asked the rules whether a path is regenerable. Each passed its own trees, and added its own exemptions.
So a file that `put` named was required for its role and optional for the merge, and a `CACHEDIR.TAG` counted in whichever tree the caller had at hand.

## Decision

Two objects answer, once for each capture. Only the first applies the rules.

| object | question | evidence |
| --- | --- | --- |
| `changeset.Outputs` | Can a tool write this path again? | the rules; the tags, `.gitignore` files and indexes of both the base and the mount; shared paths; nested repositories |
| `changeset.OptionalChanges` | May this change be omitted, or yield to upstream? | that result; `--path`, `--save` and `put`; the targets of moves; what the other changes need |

Any doubt saves more. The price is a conflict where there was an omission: for tracked outputs, for outputs below another ignored directory, and for a link named like an output directory.
About 30 lines still read the first object, because a merge or a check of moves asks about an entry that is no change. None of them can disagree with another.

## What failed

| attempt | result |
| --- | --- |
| No database group in any ignored output directory | It omits a real `dist/results.db`. Only package directories are exempt. |
| No group wherever a rule matches a package directory's name, so that the classifier needs no capture | A second tester lost a transaction in a `venv/` that Git did not ignore, and that was therefore saved. The classifier now asks `Outputs`. |
| Exclude `*.tsbuildinfo` in the profile | An exclude rule covers only new paths, so an imported record made any two jobs conflict. A rebase also kept a new record while it dropped `dist/`. The record now follows the `outDir` that it names. |
| Require both sides' `.gitignore` also for a deleted directory | A job that removed a package with its `.gitignore` deleted the workspace's outputs. The mount has no say about a path that it lacks. |
| Accept a pattern that matches the path, also below an ignored directory | Not built: most repositories that ignore `/data/` also ignore `target/` or `build/`, so the loss would have stayed. |

The wrong guess behind the second and third rows was the same: that a static rule can stand for the decision. Each was a second place that decided.

## Private checkouts

The [proof](private-checkouts.md) showed that a job's checkout is recoverable, and not that the workspace's stays valid. While `HEAD` is skipped, so are all deletions of objects and all of the checkout's state,
and outputs are skipped through the same decision. Its guards against reverted shared files are refusals, because a skipped deletion would be a wrong answer too.

A second tester broke three first versions, each of which guessed from too little: a remote-tracking ref took a push for a fetch, equal names and content took a consumed task for a directory's move,
and the moved branches missed a checkout of an older one. Each now reads what Git recorded: a reflog, or a tracked file that moved too.

A rebase on a private branch still conflicts once the workspace's branch has moved. Hiding upstream's checkout from the mount was considered, and not built:
a later `git switch` would revert upstream's uncommitted edits, unless its checkout had a proof too. The conflict names a way that stays private.

## Ordinary work

`snapws bench jobs`, one run each, on a shared machine at a load above 100:

| repository | each job | saved without a rerun |
| --- | --- | --- |
| generated | npm | 32 of 32 |
| vercel/ms, without its linters and bundler | `npm ci` of 311 packages with husky, `tsc`, one file of jest tests with coverage | 32 of 32 |
| pallets/itsdangerous | an empty virtual environment, `compileall`, one file of pytest tests | 32 of 32 |
| dtolnay/semver, without its dependencies | `cargo build`, one file of tests | 32 of 32 |

A later build gave 32 of 32 again: on the generated project, on vercel/ms with only TypeScript and husky installed, on more-itertools with an empty virtual environment, and on strsim-rs.

`TestOrdinaryWorkIsSavedBesideAConcurrentCommit` has eleven kinds of deletion and move beside a build, on the workspace's branch and on another.

## Tests

`TestOnlyChangesThatTheModelAllowsAreOmittedOrYield` compares 2,000 seeded commits and merges with a model that shares no code.
`TestRandomPrivateCommitsLeaveTheWorkspacesCheckoutValid` runs Git on 12 seeded histories. Three planted mistakes failed each. [The costs](move-targets.md#cost) are measured with those of moves.
