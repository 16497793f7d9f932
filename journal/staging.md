# Large commits

Apply is serial, so a 50,000-file commit in one log entry would stop every workspace while it runs. It must be spread over
bounded entries, become visible at once, and not starve while small commits keep arriving (I4).

## Options, all judged on paper

1. **Lock the workspace while the stage is applied.** It stalls up to 1,500 other writers.
2. **Validate at the end, and start over if the head moved.** It starves on exactly the busy workspaces.
3. **Write each batch as staged rows when it arrives, with any number of open stages.** This was the first design. Rows and
   conflicts work: stages that overlap remember each other, and the first to publish marks the others. It fails on the rule that
   two creations of one directory merge. The digest, the entry count and the parent's child count must count that directory
   once. A correction per pair of stages subtracts it twice when three stages create it, so exact totals need an accumulator
   per *set* of stages, in the workspace and in every directory summary.
4. **Let only one stage per workspace have rows, with the sender holding that lock.** Simple, but a paused executor keeps the lock.
5. **Store batches as they are, and queue the stages once they are complete** (chosen). Only the first in the queue gets rows.
   Everything that it needs is in the state, so any queued commit's entries advance it, and record its result. Stages never meet
   each other, and a paused sender delays nobody. The price is that a batch is written twice and takes two entries.

## The parts that were not obvious

- **A row's key needs a generation before the stage has one.** It gets the head plus one, and the stage number. If the stage is
  published at all, nothing changed that path in between, so the row already sorts correctly and is never rewritten.
- **Direct commits find the stage without looking for it.** A staged row sorts above its path's head version, and a staged count
  sits in the directory's summary. A direct commit reads both anyway. It marks the stage when it changes a staged path, adds to a
  directory that the stage removes, or removes one that the stage changes.
- **A mark is final**, even if a later commit would have made the stage acceptable again. The refusal was right at a moment
  during the request, which is all that linearizability asks.
- **When a direct commit creates the same directory**, the creation moves from the stage's totals to the commit's. The staged row
  becomes a guard, which is never visible but still gets the stage marked if the directory is then deleted.
- **A removed directory comes before its children** in path order, and not next to them: `d`, `d.txt`, `d/x`. The stage carries a
  stack of removed directories from batch to batch, and checks each one's child count when the paths have passed it.

Imports and forks need none of this. Nobody can see their workspace yet, so they write generation 1 directly.

## Evidence

`TestRandomHistoriesMatchTheModel` interleaves direct commits, stages of one- and two-change batches, aborts, forks, restarts and
collection, against a model that keeps whole trees. It passed 2,500 seeds of 400 steps (`-seeds 2500`), and found no bug. To see that it
can, we removed five lines of the marking and merging logic, one at a time. With 30 seeds the model caught three. A script caught
a fourth, the mark on a removed parent. The fifth, which takes a merged directory out of the ancestors' pending changes, passed everything,
and now has a script.
