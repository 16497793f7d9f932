# `agent-loop.sh` deleted the workspace's merge rules

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After the example had run, the workspace had only the example's merge rule.
- **Cause:** `config --merge` replaces all rules of its kind.
- **Fix:** The example commits with `--merge union`, and changes no rule. No other example calls `config`.
- **Cost:** A rule of the workspace that matches `memory/notes.jsonl` overrides the flag.
- **Test:** `TestAgentLoopExample` in `test/longrun`.
