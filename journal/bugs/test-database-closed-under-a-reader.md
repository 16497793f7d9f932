# A test's database was closed under a reader

**Found by** CI: `TestReadsSurviveFaultyHolders` failed once with "leaked snapshots" at its cleanup.

**Cause.** The test harness was wrong. `transport.ServeHTTP` returns after 200 ms even if handlers still run, so that a hung disk cannot keep a node from ending.
A real node counts the users of its database and waits for them. `packtest` did not, and closed its database while the handler of a hedged read held a snapshot.

**Fix.** `packtest` counts its handlers, readers and commands, refuses new ones at cleanup, and waits for the rest before it closes the database and removes its directories.
`statetest` has no server, and the consensus tests use the real node and `httptest.Server.Close`, which waits.

**Cost.** None for the product.

**Test.** `TestCleanupWaitsForReadersOfTheState` in `internal/storage/packstore/packtest`.
