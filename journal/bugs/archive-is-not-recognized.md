# An archive of a deleted file was not recognized

- **Status:** fixed. No release has the search in archives.
- **Found by:** a tester, which is a model.
- **Trigger:** With `dist/` excluded, a run does `tar cf dist/x.tar PKG-INFO data; rm data`. The same holds for `tar --format=v7`, for `dist/X.ZIP`, and for `dist/data.tar.xz`.
- **Symptom:** The commit exits 0 and saves only the deletion, so the head has the content at no path (X38). Earlier generations have it for the retention.
- **Cause:** These are gaps of [the search in archives](converted-file-is-lost.md). A tar archive starts with the name of its first member, and `searchArchive` takes `PK` for the signature of a zip archive, and by the code `BZh` for that of bzip2.
  `searchStream` requires `ustar`, which a v7 header lacks. Extensions are compared with their case, and only the last one is removed from the name of an archive that is not decoded.
- **Fix:** A tar header is recognized first, and by its checksum, which every format has. Extensions are compared in lower case.
  An archive that is not decoded is named without all of its archive extensions, and may also have the name of a deleted directory, or that of the file without its extension.
- **Rejected:** One rule for every conversion, in place of this search. [None can exist.](converted-file-is-lost.md#no-rule-covers-every-conversion)
- **Test:** `TestArchiveIsRecognizedInEachForm` and `TestOnlyADeletedDirectoryNamesAnArchive` in `internal/executor/changeset`.
