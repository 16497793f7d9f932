# A rebase unpinned the generations that its mount had committed

- **Found by** two independent testers (models).
- **Symptom.** Under a short retention, an open mount's commits were collected after its rebase.
- **Cause.** A generation is pinned by the ID of the mount that committed it, and a rebase replaces that ID.
- **Fix.** At format version 2 the new mount pins the commits of the first one and of all between, under the first one's ID, so its record does not grow with each rebase.
  It also keeps the pins that a resumed mount inherited. A purge still drops those generations, as it did before.
- **Cost.** A long-lived mount keeps all of its commits, as the documentation says.
- **Tests.** `TestRebasedMountPinsItsCommits`, `TestPurgeDropsWhatAMountCommittedBeforeItsRebase`, and a section of `testdata/scripts/history.txt`.
