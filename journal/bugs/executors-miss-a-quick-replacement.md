# Running executors lost the cluster when its nodes were replaced quickly

- **Found by:** an independent tester (a model).
- **Symptom:** After `cluster add`, `cluster remove` and a stop of every old node, each call of an idle executor exited 75, also after a restart.
- **Cause:** An executor that sent no command read the membership only every 15 to 45 s, and a small cluster replaces a node within a second.
- **Fix:** Each client keeps one long poll outstanding, which a node answers when it applies a change of the membership.
- **Cost:** One status request per executor every 5 s, in place of every 30 s, and one connection. A stopping storage node waits 200 ms for those requests.
  An executor that is paused or cut off during the whole replacement, or for the 6 s in which it polls a silent node, still needs a current `members.json`.
- **Test:** `TestIdleExecutorsFollowAQuickReplacementOfEveryNode` in `test/membership`.
