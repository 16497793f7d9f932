# Runs that track different Git branches, or add different work trees, conflict

- **Status:** fixed. Nothing was lost.
- **Found by:** an independent tester (a model).
- **Trigger:** Two runs each set the upstream of a branch of their own, as `git push -u` does, or each add a work tree. The second commit exits 3.
- **Cause:** A change of `config` conflicted with every other change of its repository, and all of `worktrees/` was in the checkout's atomic group.
- **Fix:** `config` merges by section, and each work tree is a group of its own with its branches. The merge moves whole blocks of bytes, because go-git's decoder drops comments and changes quoting.
  A file with a continued line or an unusual header, and a change of `[extensions]`, conflict as before. Equal changes of a section merge, since every job sets the same `user.name`.
- **Test:** `TestDisjointGitMetadataMerges` and `TestGitMerging` in `test/writeback`.
