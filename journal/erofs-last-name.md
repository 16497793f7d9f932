# A file that a mount could list and not open

## Symptom

The writers benchmark reads back every record that it commits. Once, in about 10,000 mounts, a fresh mount gave `ENOENT`
for a file that had just been committed. That breaks P2. The fault suite, the property tests, the 80,000-file round trip
and a test with names of every length had all passed.

## Wrong guesses

The manifest was the first suspect, but the executor checks its digest. Next came the choice of cached layers, the
background rebuild of the base image, and a late unmount from the 1,500 before it. A rerun on another machine showed nothing.

## Cause

The missing name sorted last in its directory. EROFS stores no length for the last name of a directory block: lookup reads
it up to a NUL or the end of the block, not up to the directory's size. The image writer appended the next inode right
after a directory's data, at a 32-byte boundary. When a directory had more than 2,048 bytes of entries and its size was a
multiple of 32, no NUL lay between them, and the last name compared as a longer one. So one in 32 directories with more than
about 80 entries lost its last name for lookups. The generated trees have about 13 entries per directory, and the test of
name lengths had only one large directory, so only one final size.

## Fix

A directory's last block is padded with zeros, and inline data is followed by a NUL.
`TestLastNameIsFoundAtEveryDirectorySize` mounts 256 directories whose sizes cover every remainder on both sides of each
layout boundary. It fails on the overlay backend without the fix. The commit tagged `baseline` has this fault.
