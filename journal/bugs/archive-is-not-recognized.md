# An archive of a deleted file is not recognized

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Trigger:** With `dist/` excluded, a run does `tar cf dist/x.tar PKG-INFO data; rm data`. The same holds for `tar --format=v7`, for `dist/X.ZIP`, and for `dist/data.tar.xz`.
- **Symptom:** The commit exits 0 and saves only the deletion, so the head has the content at no path (X38). Earlier generations have it for the retention.
- **Cause:** These are gaps of [the search in archives](converted-file-is-lost.md). A tar archive starts with the name of its first member, and `searchArchive` takes `PK` for the signature of a zip archive, and by the code `BZh` for that of bzip2.
  `searchStream` requires `ustar`, which a v7 header lacks. Extensions are compared with their case, and only the last one is removed from the name of an archive that is not decoded.
- **Proposed fix:** Recognize a tar header first, by its checksum. Compare extensions in lower case, and also remove `.tar` from the name.
- **Test:** `TestSomeArchivesOfADeletedFileAreNotRecognized` in `internal/executor/changeset`, an expected failure for each of the four.
