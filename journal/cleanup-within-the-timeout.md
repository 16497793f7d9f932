# The clean-up within `--timeout`

## Problem

`--timeout` was to bound the whole command (A6). The clean-up began at the deadline, so a command ended up to 6 s late, and a run whose `CMD` ignores SIGTERM 5 s more. The manual had been changed to say so.

## Options

| option | result |
| --- | --- |
| A shorter clean-up after the deadline | Tried earlier, with 1 s. It was still late, and [kept unchanged mounts](bugs/late-refusal-keeps-an-unchanged-mount.md). |
| Give up 12 s early, so that the whole clean-up fits | Impossible for a shorter timeout, which would need a rule of its own. Not built. |
| **Reserve a share, and stop waiting at the end** | Chosen. The executor completes a clean-up whose caller has left, so the command only has to send it. |

The reserve is a tenth of the timeout: at most 2 s, and 10 s for `run`. Each wait takes at most half of what remains, so no step needs to know how many follow.
A clean-up call's wait starts when its request is written. A fixed minimum in place of that would drop the request on a loaded machine.
The executor did not complete the removal of a kept mount's TTL, which waits behind the refused unmount. With less time for that call, unsaved work would have expired more often, so it now does.

## Numbers

Wall time of the process, one run each, on a machine with a load of about 60.

| command | `--timeout` | 6d97976 | now |
| --- | --- | --- | --- |
| `run`, whose `CMD` ignores SIGTERM | 0.3, 1, 5 s | 5.44, 6.15, 10.08 s | 0.36, 1.02, 4.84 s |
| `mount` on a paused executor | 0.3, 1, 5 s | 1.33, 1.23, 5.23 s | 0.30, 0.97, 4.72 s |
| `commit` on a paused executor | 0.3, 1, 5 s | 1.33, 2.03, 6.03 s | 0.30, 0.97, 4.78 s |
| `run` on a paused executor | 0.3, 1, 5 s | 1.53, 1.62, 5.42 s | 0.31, 1.00, 4.89 s |

The exit codes were the same, and the resumed executor kept no mount without changes. The timeout starts after the process has, which explains the remaining excess.

## Cost

- Work that needs more than nine tenths of a short timeout now fails, and `CMD` has less than 5 s after SIGTERM if the timeout is below 100 s.
- A result can be less definite, and is still true. With 300 ms, 2 of 31 runs named a `kept_path` that the executor then removed, against none before.
  A run whose commit misses the deadline exits 76 if the reserve is too short to learn the result.

## Not covered

The deadline of a library call still precedes its clean-up, as its documentation says: a caller chooses that deadline for the work. `backup create` and `dev up` also clean up after their timeout.
