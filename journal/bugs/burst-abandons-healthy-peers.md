# A burst on one workspace is slow, and abandons peers

- **Status:** open. No fix has been tried, and it has not been reproduced on one machine.
- **Found by:** a developer (a model), in [the full-size trial](../where-the-time-goes.md).
- **Symptom:** 800 cold runs of one 2 GB workspace had a p99 of 121 s, and logged over 10,000 stalled peers. Every run was saved.
- **Suspected causes,** from reading the code:
  - A relay downloads in its own order, and slowly while it is paused. So a request for a later batch gets only heartbeats, and after 15 s its healthy source is abandoned and reported to the tracker.
  - One awaited request makes the relay's whole download urgent, and in turn those of its own sources. Serving it never yields to the relay's runs.
- **Proposed fix:** Treat a relay that still sends heartbeats as late, and make only the requested batches urgent.
- **Test:** None, because the symptom is a time.
