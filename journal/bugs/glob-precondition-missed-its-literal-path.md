# A precondition with brackets did not cover its literal path

**Found by** a model that read the code. With `app/i.tsx` in the workspace, `--require-unchanged 'app/[id].tsx'` accepted a commit after another had created `app/[id].tsx`.
Without a match of the glob, the commit was already `invalid_argument`.

**Cause.** An absent name with a metacharacter is a glob, and one with a class, alternatives or an escape does not match its own text.

**Fix.** Such a glob also covers its literal path. If wildcards follow such a name, as in `app/[id]/*.tsx`, it covers their matches below the literal directory too.

**Failed attempt.** The first fix covered the first pattern component as a whole. An independent tester (a model) found that `app/[id]/page.tsx` was then refused for a new `app/[id]/other.tsx` (X1).
It also missed the literal path of `*/[id].tsx`.

**Cost.** One more precondition for each such glob, and one for each such name that a pattern follows.

**Tests.** `TestGlobPreconditionCoversItsLiteralPath` and `TestGlobPreconditionWithMetacharactersInFileNames` in `test/writeback`.
