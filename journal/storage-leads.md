# Leads in storage that were no bugs

Each was tried on real processes by a developer (a model), on a busy 32-core VM.

| lead | trial | result |
| --- | --- | --- |
| A removal with one emptied and one dead node | Five nodes with 20 MB of erasure-coded packs. One was killed, and another emptied and restarted. Then the dead one, the emptied one or a third was removed. | Each removal exited 0. A commit succeeded, a new executor exported the same files, and `verify` was clean. |
| A flipped bit in `members.json` together with an old disk | 20 flips in the IDs, names, ports and cluster ID of one of three nodes, each with an older data directory. | The node refused to start after the 4 flips in its own ID or name, and caught up after the others. No commit was lost. |
| A snapshot download ends while the sender skips deleted keys for over 3 s | A Pebble iterator over 3,000,000 adjacent deleted keys, without compactions. | It took 0.79 s, so 3 s needs about 11,000,000. A removed workspace is one range deletion, compaction drops such keys, and the download resumes. |
| `gc` repeats without end if the reserve has no room | The code only. | `gc` gets `unavailable`, which ends it after `--timeout`, or 10 s after the first failure. |
