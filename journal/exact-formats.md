# Handling a format exactly, or not at all

A dozen bugs had one cause: the code knew part of a format, and applied that part to input outside it. Each format now has a closed list of what is
supported. Other input is atomic, plain content, or refused by name.

## Git's record of the last command

Five files counted as scratch, of which upstream's copy stood. Git reads all five: `git am --abort` reset a branch to another run's `ORIG_HEAD`,
and `git switch -` selected another run's branch from `logs/HEAD`.

| option | result |
| --- | --- |
| Put them in the checkout's atomic group | Any two runs that commit to branches of their own conflict, which undoes the Git merge. |
| The mount's copy stands | Right for the four files that commands overwrite, since it is the order of the commits. It drops reflog lines that upstream committed. |
| That, and append the mount's lines to upstream's log | Built. A merge reads and writes the whole log. |

A command can rewrite `ORIG_HEAD` with the value that it had, which no capture sees as a change. So while either side has an operation in progress,
`ORIG_HEAD` and `AUTO_MERGE` do belong to the checkout. These files name objects, so they conflict with a deletion of objects. That replaced a parser of reflogs.

## Repository extensions

With reftable, `HEAD` is a constant stub, so a choice took the refs from one side and the index from the other. Parsing reftable would have left the next
extension with the same bug. The merge reads the three `config` files instead, and merges only listed extensions.

## Fingerprints under attributes

A fingerprint said that some bytes have an object ID. Attributes and `core.autocrlf` change that relation, and Git LFS touches a file to make Git notice.

| option | result |
| --- | --- |
| Bind each fingerprint to the file's time | Plain Git's behavior. But every mount of an imported copy or archive reads all files, and so does every saved index after the upgrade. |
| Bind it to the attributes files | Misses a touch in a later run: the run that commits the attribute proves the file again from `stat` data, without Git having read it. |
| Two kinds | Built. What Git recorded is bound to the time and the attributes. What was hashed holds at any time, while no attribute converts the file. |

A pattern is matched by its literal suffix, which selects a superset of Git's matches without a second implementation of its globs.
Fingerprints of earlier releases read as hashed ones, and those releases take a recorded one for none.
A repository whose configuration has `attributesFile` or an `include` counts as converting every file, so it gets no hashed fingerprint. A test showed that a touched file was hidden there.
The user's and the system's attributes are invisible, so they do not end a hashed fingerprint.

## Split indexes

Saving a split index in joined form would make each run's Git write a new shared index. It stays as Git wrote it, and only the comparison resolves its link.
Both links are resolved in the newer tree, so a side that deleted the old shared index has changed the index.

## JSON and text

`encoding/json` decodes each invalid byte and unpaired surrogate as U+FFFD, so two keys of a Windows-1251 file were one. Comparing the literals instead would
let both sides add `"é"` and `"\u00e9"`. Strings are now decoded without loss, and the library sees only their hexadecimal form.
A byte order mark, the text around a JSON value and the terminator that a side gives an unterminated last line are merged on their own, and never conflict.

## Tar

`archive/tar` refuses a sparse map above 1 MiB, and has no option for it. A reader of our own would duplicate the library. A filter in front of it
takes the map out instead, so that the library sees a regular file. Twelve ways to write an archive are compared with what GNU tar extracts,
which also added labels, incremental directories and global times.
