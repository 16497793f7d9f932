# `create --from-tar` accepted a truncated archive

**Found by** an independent tester (a model): 4 of 20 killed `export`s gave a workspace with files missing, and exit 0.

**Cause.** Go's `archive/tar` reports a plain end of file after an extended header or a long name, too. The reader took any byte after the last member for the end marker.

**Fix.** Everything after the last member must be zeros. **Cost.** None.

**Test.** `TestArchiveThatIsCutAnywhereBeforeItsEndMarkerIsRefused` in `internal/executor/spool` cuts at every offset.
