# A file in an ordinary directory `NAME.git` was no source

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `cp project.git/report.md dist/; rm project.git/report.md` beside another commit saved only the deletion.
- **Cause:** The checks of moves exempt Git's own files, and recognized a bare repository by its name alone.
- **Fix:** For those checks, a directory with another name than `.git` must have `HEAD`, `objects` and `refs`.
- **Not covered:** Modification times below such a directory are still treated as Git's.
- **Test:** `TestDirectoryThatIsOnlyNamedAsARepositoryHasSources` in `test/writeback`.
