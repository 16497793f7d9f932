# A leader's saturated link pauses commits

- **Status:** open.
- **Found by:** a developer (a model), in two trials of [the fix for overload](overload-lowers-the-rate.md).
- **Trigger:** Twice a cell's capacity is offered, and the storage nodes' links are the limit. They had 50 Mbit/s.
- **Symptom:** The mean rate holds, but the worst 10 s have 35 to 39% of it. Another namespace's commits pause for up to 10 s, and the backlog takes minutes to clear (R24).
- **Cause:** Each executor downloads what every other one committed, on the links that the log needs.
- **Attempt:** Budgets for inline content ended the failed mounts, and not the pauses. [overload.md](../overload.md#waiting-adds-no-cost) has the figures.
- **Test:** None, because the symptom is a rate.
