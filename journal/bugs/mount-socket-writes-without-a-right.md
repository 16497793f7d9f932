# A mount socket wrote what its mount's owner had not allowed

| bug | fix | test in `test/nomount` |
| --- | --- | --- |
| The command of `run --propose` ran `snapws commit .`, and so saved its work without a review. | The mount records that its run proposes, and its socket refuses commits. | `TestProposals/Review` |
| A token with only `read` made a read-only mount, and through its socket proposals. They use the prefix's quota, and block a purge for 73 years. | That socket makes no checkpoint. | `TestProposals/ReadOnly` |
| A read-only mount's `commit --require-head --request-id K` recorded its conflict under `K`, so a writer's commit with that key was refused. | Its preconditions are judged without the key. | `TestProposals/ReadOnly` |
