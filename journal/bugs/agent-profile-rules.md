# Four rules of the agent profile had the wrong effect

| bug | cause | fix | test |
| --- | --- | --- | --- |
| A branch's edits of `src/memory/` appeared uncommitted on the workspace's branch. | The shared glob `memory/` matches at any depth. | It is `/memory/`. | `TestPrivateCheckoutSkipsOnlyWhatARefRestores` |
| A note in `memory/build/` was dropped if another commit came first. | Git ignored the directory, so it was regenerable although shared. | A shared path matches no regenerable-if-ignored rule. | `TestOnlyIgnoredAndUntrackedMatchesAreRegenerable` |
| Any two jobs that ran coverage.py or mypy conflicted. | `.coverage` and mypy's cache are SQLite files, and an atomic group is never regenerable. | The profile excludes them. | `TestConcurrentPrivateCheckouts` |
| After `--merge '*=union' --merge '*.json=json'`, the profile made JSON files merge as `union`. | It removed an own rule that equalled one of its own, and the last match decides. | It adds only the missing rules, before the others. | `profile.txtar` |
