# A precondition with brackets did not cover its literal path

**Found by** a model that read the code. With `app/i.tsx` in the workspace, `--require-unchanged 'app/[id].tsx'` accepted a commit after another had created `app/[id].tsx`.
Without a match of the glob, the commit was already `invalid_argument`.

**Cause.** An absent name with a metacharacter is a glob, and one with a class, alternatives or an escape does not match its own text.

**Fix.** Such a glob also covers its first pattern component as a literal path.

**Cost.** One more precondition for each such glob.

**Test.** `TestGlobPreconditionCoversItsLiteralPath` in `test/writeback`.
