# A line merge that is right or conflicts

## The problem

The first line merge took one diff of each side and applied both. With repeated lines, a side has several equally short diffs, and
only one is what its author did. One run deleted user `a` from `[[u]] n="a" [[u]] n="b"`, another added `admin=true` to `a`, and the merge
made `b` an admin. It also merged adjacent edits and overlapping deletions, which repeated a line or left `{"t":0,}`.

## The design

1. Lines that occur once in both versions are anchors, if every longest ascending subsequence has them.
2. A gap between anchors that holds a moved unique line is one hunk.
3. Any other gap is aligned with affine costs, forward and backward. A line is unchanged only if every alignment within a tolerance of the
   cheapest keeps it, as the same line. All other lines are in hunks.
4. Hunks of the two sides conflict if they overlap or touch, unless a kept line at the edge of one separates them.
5. The result must parse if both sides do.

Costs: 2 for a replaced line, 3 plus 1 a line for a run of insertions or deletions, and a tolerance of 4.

Two simpler designs were rejected on paper. Requiring a unique line between the sides' edits refuses two paragraphs around a blank line, and
every file without unique lines. Taking all longest common subsequences reads a replaced line among equal ones as an insertion and a deletion
that can be anywhere, so distant edits conflict. The diff library returns one alignment, so it could not be used.

## Seeded merges

`go test ./internal/executor/textmerge -v -run Repetitive -cases 3000` edits records as JSON, YAML and source code, with and without IDs: it
changes and removes fields, and inserts, deletes and moves records. Of 18,000 merges, 13,500 have both sides' edits within five records.
Every row below merged all 4,500 distant ones rightly.

| near edits | right | conflict | wrong |
| --- | --- | --- | --- |
| the first line merge | 10,737 | 1,756 | 1,007 |
| `git merge-file` 2.39.5 | 9,590 | 3,110 | 800 |
| chosen | 7,305 | 6,195 | 0 |
| without step 2 | 7,342 | 6,099 | 59 |
| with a tolerance of 0 | 8,990 | 4,507 | 3 |

The tolerance costs 1,685 right merges to avoid 3 wrong ones. A conflict costs a rerun, and a wrong merge is saved for good.

The generator leaves out histories that no merge can tell from a shorter one. A side does not both delete and insert records, since a record
replaced by a similar one is the same text as an edit of its ID. Without IDs, a side makes one edit. Such a file merges as the shorter history.

## Real merges

`go test ./internal/executor/textmerge -v -run Repository -repository DIR` replays a repository's newest 1,500 merge commits, for each distinct
text file that both parents changed. "Equal edits" are Git's clean merges in which both sides made one edit, which conflict here by design.

| repository | same bytes | other bytes | only snapws merges | only Git merges | equal edits | both conflict |
| --- | --- | --- | --- | --- | --- | --- |
| django/django | 221 | 0 | 0 | 1 | 230 | 41 |
| expressjs/express | 232 | 1 | 4 | 12 | 97 | 311 |
| pallets/flask | 373 | 0 | 0 | 3 | 138 | 224 |
| php/php-src | 1,648 | 0 | 1 | 72 | 47 | 798 |
| prometheus/prometheus | 901 | 0 | 0 | 13 | 92 | 154 |
| psf/requests | 325 | 0 | 0 | 3 | 45 | 57 |
| pytest-dev/pytest | 425 | 0 | 0 | 4 | 37 | 24 |
| redis/redis | 751 | 0 | 1 | 6 | 70 | 87 |
| webpack/webpack | 710 | 0 | 0 | 1 | 79 | 76 |
| all 8,315 files | 5,586 | 1 | 6 | 115 | 835 | 1,772 |

Git gives the same bytes for 99.87% of the 5,593 files that snapws merges; for express alone it is 97.9%. snapws merges 98.0% of Git's 5,702 clean
merges without equal edits. The rules were adjusted on these histories, apart from requests and webpack, whose disagreements were not read.

The seven disagreements, as a model read them, are all right:

- In four, one side's only edit near the end was a final newline.
- In one, a function was inserted above a comment line that the other side reworded.
- In one, Git's diff paired unrelated functions of a heavily edited file, and snapws put the insertion into the function that it was written for.
- In the one with other bytes, a function was split in two with equal comments. snapws applied the other side's edit of the comment to the function that
  kept its name, and Git to the new one.

## What failed

| step 4 | only Git merges | only snapws merges |
| --- | --- | --- |
| any touch of hunks conflicts | 106 | 4 |
| a kept line at either edge separates them | 53 | 13 |
| the same, but a sliding edit counts at its last position, as in Git | 53 | 5 |
| and a blank line separates a hunk from an insertion, with the tolerance lowered from 5 to 4 (chosen) | 39 | 5 |

These counts are for six repositories, without php-src, requests and webpack. With the second rule php-src had 180 that only Git merged, mostly its changelog.
A tolerance of 5 admitted deleting and inserting again any line next to an insertion, so even a blank line between two paragraphs counted as edited.

## Formats, rules and moves

- **JSON by key** splits one object at a time with the standard decoder's offsets, so untouched values keep their bytes. Decoding and encoding would lose
  number literals and key order.
- **Two new tables conflict.** Equal first rows may be one header or two equal records, and different ones may be two headers.
- **JSON Lines is not parsed.** Each merged line is a whole line of one side, and appends are the serial step of a contended file.
- **Moves** are found by content, and only where both sides deleted a file, so other merges read no more of the head than before. A move against a
  plain deletion keeps the moved file: it cannot be told from two deletions and a new file of equal content.
