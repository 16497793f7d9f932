# Git listed a converted file as modified

Fixed. Under `core.autocrlf` or `eol=crlf`, a checkout gave a clean file another size and left its object ID. If Git's record of it was as new as the index, or absent,
the stored index took that entry's fingerprint and size from the previous index. Git reports a file of another size as modified without reading it, so later mounts did.
Random Git commands, compared with a plain directory, showed it in 4 of about 55 sequences.

The previous entry is now taken only if its size is the recorded one or the file's. The test is `testCheckoutThatChangesTheSize` in `test/writeback`.
