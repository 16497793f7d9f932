# Read hints by the share of runs

## The problem

The tracker told every cold download to fetch at once each chunk that had been reported twice, up to 2,048. Random reads repeat by chance, and two reads of one chunk by one run counted too.
At full size that [doubled the median cold mount](where-the-time-goes.md#what-stood-in-the-way-at-8d1c7c8), and made bursts worse as the list filled.

A chunk that is fetched ahead is never missed, so nothing reports whether it is still read. Any rule needs a way to learn that again.

## Options

| option | verdict |
| --- | --- |
| Misses divided by the downloads that asked for hints | Not built. Small updates and complete mounts ask too, and miss nothing. |
| A score that decays with each download | Not built. In a burst every report follows every decay, so chance matches add up. |
| Withhold all hints from every eighth download | Not built. Those runs would set the p99. |
| **Half of the last eight readers, and an expiry that differs for each chunk** | Chosen. It needs no change of the protocol, so it helps executors of earlier releases too. |

## Figures

A simulation of 400 cold runs, each of which reads 100 random chunks and 50 common ones, which change once. It is `TestOnlyChunksThatMostRunsReadAreFetchedAhead`. Means for each run:

| chunks in the workspace | fetched ahead and not common, before | now | common ones missed, before | now |
| --- | --- | --- | --- | --- |
| 2,000 | 1,799 | 32 | 0.5 | 1.4 |
| 20,000 | 1,474 | 5 | 0.8 | 1.4 |

The cost: a chunk that a third of the runs read is now fetched ahead only some of the time, and after eight readers a new common chunk takes four runs to be learned instead of two.
