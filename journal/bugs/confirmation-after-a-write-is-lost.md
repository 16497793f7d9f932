# `touch -a` after a write does not always confirm a torn file

- **Status:** closed. No file is judged or confirmed by its metadata any more: [the whole mount is fenced](../shutdown-digest.md) until `--accept-torn-files`.
- **Found by:** an independent tester (a model).
- **Trigger:** A run overwrites a refused file in place, runs `touch -a`, and then renames it or changes its mode. Or `touch -a` follows any write within one clock tick. `commit` stays `base_damaged`, and nothing is lost.
- **Cause:** The first sequence leaves the times of a `touch -r`, and the second those of a plain `touch`. Neither of those may confirm a file (M32). Release ee6ba23 saved such a file, because any write confirmed it.
- **Why no fix:** The fix covers an append that `touch -a` follows in a later tick, because the new size shows the write. Accepting the other cases would save torn files that nobody confirmed.
- **Test:** The case `patched` of `TestNoChangeAfterAPowerLossLiftsTheFence` in `test/fault`.
- **Fixed part:** A rename or `chmod` also undid the `touch -a` after an append. A file that has grown is now confirmed if its mtime is after the power loss, and its atime after that.
  `TestConfirmationAfterAnAppendOutlastsAMetadataChange` in `test/fault` shows that.
- **Cost:** An append and then a `touch -r` confirm a torn file, as in release ee6ba23, if the reference was written after the power loss and read later. That leaves the same metadata.
