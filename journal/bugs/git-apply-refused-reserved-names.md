# `git apply` refused a patch that named an alias of `.git`

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A change of `git~1`, `.git./x` or `a\.git\b` made `git apply` refuse the whole output of `diff --patch` with `invalid path` (W5).
- **Cause:** The patch omitted only `.git` itself. With `core.protectNTFS`, its default, Git also refuses that name's NTFS aliases. It refuses a symbolic link named `.gitmodules`, or an alias of that, too.
- **Fix:** No patch can make Git write those paths. The lines before the first `diff --git` name them, and the other changes apply.
- **Cost:** The patch lacks the content of those files, also for another tool than Git.
- **Test:** `TestFiles/PatchOfReservedNames` in `test/nomount`, which compares the omitted paths with those that `git add` refuses.
