# A listing took gigabytes on every storage node

- **Status:** fixed.
- **Found by:** an independent tester (a model), on release 6d97976.
- **Symptom:** 18 calls of `list` over 1,000 forks with 250 kB of path rules took each node from 190 MiB to over 2.2 GiB, for pages of four workspaces.
- **Cause:** A page read 1,000 workspaces ahead, each with its rules.
- **Fix:** A listing has no rules, and reads 256 ahead. The peak is 410 MiB. Listings of deleted workspaces, which scan the cell, run two at a time, one for each namespace.
- **Cost:** The API's `ListWorkspaces` no longer returns `rules`.
- **Tests:** `TestListingLeavesOutThePathRules`.
