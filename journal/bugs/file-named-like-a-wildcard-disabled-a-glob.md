# A file named like a wildcard disabled a glob precondition

**Found by** a model that read the code. With a directory named `app/*`, `--require-unchanged 'app/*/page.tsx'` accepted a commit after another had changed `app/i/page.tsx`.
A shell creates such names when a wildcard has no match.

**Cause.** A name that the saved tree or the mount had was always literal.

**Fix.** A name with `*` or `?` starts a glob, also if it exists, unless the pattern is invalid. Such a glob needs no match, since the literal path is valid by itself.

**Second fix.** An existing name with only a class, alternatives or an escape, such as `[id]`, stayed literal. It now has both readings too.

**Cost.** A precondition on a file named `what?` also covers `whats`, unless it is written `what\?`. At format version 1 it covers the file's directory, as each glob does.

**Test.** `TestGlobPreconditionWithMetacharactersInFileNames` in `test/writeback`.
