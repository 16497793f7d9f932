# Records of messages left no space for a later commit's conditions

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After about 30 unstored commits with distinct messages, the key and precondition of the next one were not recorded (C27). Recording a message alone had introduced this.
- **Cause:** Each distinct message had its own extended attribute, and ext4 has 4 KiB for all of them.
- **Fix:** Records without conditions share two names, one for those with a merge mode. A client removes them if a record with conditions does not fit.
- **Cost:** A plain commit then lacks the removed message or merge mode.
- **Test:** "key and preconditions after many messages" of `TestPlainCommitAfterAnUnstoredRequest` in `test/writeback`, and `test_records_of_messages_leave_space_for_conditions`.
