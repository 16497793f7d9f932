# A lost reply to the acknowledgement of a refusal dropped inherited conditions

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A plain commit inherited an earlier request's precondition, and conflicted. The executor stored the acknowledgement and died, so the client exited 76. Its repeat committed unconditionally (C27, C3, X8).
  `committed_generation` and the refusal after a rebase were lost likewise.
- **Cause:** The acknowledgement erased the open request, and the client recorded only its own options.
- **Fix:** The same write keeps what it erases, under the acknowledgement's ID. A client that withholds the refusal records that ID at the mount's root, and the executor then restores the request and ignores a late acknowledgement.
- **Rejected:** Recording the acknowledgement and returning the refusal. The executor would have to store the ID before it answers, which is another sync for each refusal.
- **Cost:** A refusal stays in the mount's state until its next commit.
- **Not covered:** A caller that cannot write the mount's root. Its error says so.
- **Test:** `TestRefusalIsRepeatedAfterTheReplyToItsAcknowledgementIsLost` in `test/writeback`, and `test_inherited_precondition_outlasts_a_lost_reply_to_the_acknowledgement`.
