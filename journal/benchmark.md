# The benchmark's design

The problem: measure the overhead per run at 111 runs a second on 15,000 workspaces and 1,000 executors, possibly on
separate machines, and still check every answer. A generator that is slow, or that waits for the system, hides the tail
that it should show.

| question | options | choice and reason |
| --- | --- | --- |
| Load model | closed loop with N workers; open loop | Open loop, timed from the scheduled arrival. A closed loop sends nothing during a stall, so a 10 s outage would count as N slow runs instead of 1,110. |
| Workspace content | keep each tree's listing; derive it | Derive it. 15,000 workspaces of 20,000 files are 300 million entries. File `i` is a function of the seed and `i`, so a run names its files without any state. |
| File sizes | sample a log-normal; take its quantiles | Quantiles. The total is within 1% of the request for every seed, so two seeds give comparable trees. |
| When to check | during the run; afterwards | Afterwards. A run stores one 64-bit digest of what it read. The model needs the order of all commits, which no single shard knows while it plays. |
| File digest | a cryptographic hash; CRC-32C with size and mode | CRC-32C. It costs little inside the timed read, and the model can extend it by an append without the earlier bytes. Nothing here is adversarial. Exact comparison, with SHA-256 and modification times, is the job of the end-to-end tests. |
| The model's edits | record each change; replay the plan | Replay. One function applies a run's writes to a mount or to the model, so the model does not trust what the mount showed. A unit test checks that both agree on a plain directory. |
| Time of a plain read | read twice and subtract; calibrate | Calibrate a cost per file and per byte on plain directories, keeping the fastest of five passes. A second pass in the mount would include the overlay's own cost and hide it. |
| Large writes | a ring of names; unique names | Unique names, each deleting the artifact of a run that is scheduled to have finished. With 1,500 runs open, about 75 hold a large write, so a ring would conflict constantly; without deletion the busiest workspace would grow by 14 MB a second. |
| `locate` across machines | every shard asks about every run; a fixed assignment | A fixed assignment of each workspace to as few shards as its load needs. Asking multiplies the tracker's load by the number of shards, and two shards could still get different answers and play a run twice or never. So figures from several machines show what a scheduler with affinity gets, and only single-process figures measure `locate` itself. |

These choices were reasoned, not raced against each other. Two figures were measured: the first text generator compressed 5.6x
with zstd's fastest level, more than the 3.8x to 5.0x of source code, so its phrase table was doubled and its phrases shortened;
and a test holds the trace to its shape, including about 1,500 runs open on the busiest workspace.

A rerun skips the run's idle time. A real agent would work again and meet the same chance of a conflict, so reruns
per 1,000 runs is a lower bound, and is reported beside the latency.

## The generator's own cost

On an 8-core AMD EPYC VM that also ran five storage nodes and 20 executors, with 15,000 workspaces of 100 kB, 111 runs/s of 10 s
and about 1,100 runs open: playing 8,739 runs took 58 s of CPU time, or 6.7 ms a run, including the runs' own file operations. Creating the
workspaces took 118 s, and the check 17 s. No answer was wrong. That machine was saturated (load average 38), and p99 was 562 ms.

## Stale mounts and clocks

Earlier runs on separate machines reported up to 1,738 stale mounts, which were put down to clock error without proof. The check compared the clocks of two machines.
Shards now send each other a datagram for every acknowledged commit, and a mount must show at least the generation that its shard had heard of when it began.

One run for each build, on five storage nodes and six executors of 2 cores: 90 runs a second for 75 s on 24 workspaces. The executors' clocks were set 0.7 s behind, right, and 0.7 s ahead.
Two zones were cut off in turn for 8 s, and the third lost what it sent for 8 s. Both checkers read the same records.

| cluster | mounts | at exactly the generation heard of | stale, by messages | stale, by clocks |
| --- | --- | --- | --- | --- |
| 1e12859 | 7,981 | 5,700 | 0 | 2,976 |
| a development build before 4c9567c | 7,949 | 5,779 | 0 | 3,012 |

So skewed clocks produce such reports, and no mount was stale. For the 72% that showed exactly the known generation, one generation less would have been caught.

## The agent profile

Real repositories do not come in every size from 50 MB to 3 GB, and one of each would not fit in what a test machine can be sent. So a workspace is one repository, which ignored files of the
corpus fill up. Those get a prefix, because chunks are cut at fixed offsets and a second copy would otherwise be stored once. The tracked files of two workspaces can be equal, which gains
nothing, since unrelated workspaces share no content.

ripgrep counts the word "run", and gets explicit globs in place of its own filters. That lets the model predict every line of its output. The lines of `git status` for untracked files are not checked,
because the model does not interpret `.gitignore`.

## Trials, and the time of the cores

The figures at full size, and the comparison with earlier releases, came from programs that were never committed, so nobody could repeat them. `snapws bench --meter` and `test/trial/` replace those.

| question | options | choice and reason |
| --- | --- | --- |
| Whose processor time | the executor's and the device server's processes; a cgroup; whole cores | Whole cores. Loop devices, writeback and the network run in the kernel's threads, which were 9% of the samples, and a change can move work there. The price is that nothing else may run on those cores. On one machine, unbound kernel threads still escape to others. |
| When to read it | a timeline; both ends of each phase | Both ends. A warm run is shorter than any affordable sampling period, so a timeline would charge it with idle time. |
| A cold light run's cost | its own phases; a whole trace | A whole trace of `--light` runs, and a fixed time after it. The background download outlasts the run, and its peers pay for it too. The report lists the fetched bytes, which shows a build that merely postponed the work. |
| Earlier releases | each one's own `bench`; one driver | One driver. The current client drives 61ba008 too, so only the cluster differs. |
| The common start, and collecting the records | a remote shell; a coordinator; a workspace | A workspace. Its creation time sets the start, and each shard commits its record to it. The script then needs only a way to run one command on every machine. |
| A second trace on a cluster | import again; replay on the changed workspaces; fork generation 1 | Forks. The model needs each workspace's whole history, and an import takes most of a trial's time. |
| Commits during a burst | the burst's own; a separate load | A separate executor with 30 small runs a second. A burst's runs commit only after their reads, so their gaps say nothing about storage. |

The first layout for one machine had six executors of four cores, and everything on one disk. That disk was busy for 92% of the runs' time, and the cores for 30%, so it measured the disk: one pin waited 1.3 s.
An ext4 image on a tmpfs was worse, because its one loop device was as busy. Storage now gets a tmpfs, and there are four executors of two cores.
