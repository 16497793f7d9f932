# Overload lowers a cell's rate

- **Status:** open.
- **Symptom:** Offered 980 commits a second for minutes, a cell of 4-core nodes fell to 240, and stayed behind until the load ended. R24 used to promise that it keeps its throughput, and that commits go first. Real executors beside that load lost no run.
- **Cause:** A waiting mount's difference grows with its wait, and a reply that times out is sent again. A leader without processor time also reads commits as late as mounts.
- **Why no fix:** The one small change that was tried shrank the replies, and did not restore the rate. [overload.md](../overload.md#busy-workspaces) has it, and what is left to try.
- **Avoid it:** [Leave slack](../../docs/sizing.md), and limit the runs that start at once.
- **Test:** None, because the symptom is a rate. `snapws bench scale steady --duration 10m` shows it, with a `--rate` above that of `saturate`.
