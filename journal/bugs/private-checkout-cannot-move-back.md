# No run could move a private workspace back to its branch

**Cause.** One job with an uncommitted file moves the workspace to its branch. Each later `git switch main` was then a private checkout, and was skipped.
`--save .git` had no effect, and `--save .` saved the files of `main` under the other branch's `HEAD` and index.

**Fix.** A `--save` that covers `HEAD` saves the whole checkout.

**Test.** `TestSaveOfHeadMovesTheWorkspacesCheckout` in `test/writeback`.
