# Some moves under an exclude or regenerable rule save only their deletion

**Open.** Found by an independent tester (a model). The commit exits 0 and lists the target under `skipped`. Earlier generations keep the old content.

| trigger, with one concurrent commit | cause |
| --- | --- |
| `sed -i.orig 1d r; mv r build/r` | `r.orig` counts as the move of `r`, so no edited target is sought. |
| `mv r build/r`, commit, `mv build/r dist/r`, where both are regenerable | The source is regenerable, so this is no move. Its deletion is saved, because nothing in `build/` was rebuilt. |
| `mv r old/r`, `config --exclude old/`, and a rebase past a build output | The rebase looks for moves under the old rules, and changes the file's time and inode. |
| `echo x >> r; mv r build/r.1; echo new > r` | A source that exists again is recognized only by its saved bytes. |
| a move into a `CACHEDIR.TAG` directory and a rewrite of most of the file, in a workspace without rules | Inodes are tracked only under rules, except for an overlay's base files. |

A commit sees two trees, and infers a move from bytes, times and inodes. [Two rounds of fixes](regenerable-rule-dropped-other-files.md) each removed cases, and each caused false conflicts at first.
Left to try: omit a deletion of an output whenever an addition is omitted, and look for moves under the rules of both generations in a rebase.
