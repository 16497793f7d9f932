# Concurrent membership changes deadlock

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** Several `cluster add` and `cluster remove` commands are accepted at once, and can leave two voters and joiners that the zone rule never promotes. Two followers that cannot reach each other re-encode the same packs without end.
- **Cause:** `AddMember` and `RemoveMember` do not look for a pending change. Each node decides by its own probes which members are down.
- **Suggested fix:** Refuse a change as `busy` while another is pending, unless a dead node needs it. Count a member as down only if a majority cannot reach it.
- **Test:** `TestSecondMembershipChangeIsAccepted` in `test/knownbugs`, as an expected failure.
