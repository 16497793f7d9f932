# The fault suite's proxy could exempt a connection from its faults

- **Found by** CI, as one failure of `TestRunsAreSavedDuringPartialFailures/leader_sends_no_large_packets`.
- **Symptom.** No commit succeeded for 30 s. Three of the followers' four streams to the leader timed out, and the fourth kept its quorum.
- **Cause.** The proxy finds a connection's owner by its socket, and `netlink.SocketGet` compares only the ports. The proxy's own connection to the node can have the same ones.
  A connection without an owner passes every link fault. That this happened in the failed run is inferred from its logs.
- **Fix.** The proxy asks the kernel for the socket with both addresses and ports. The product and the test are unchanged.
- **Cost.** None.
- **Test.** `TestPeerInodeDistinguishesConnectionsWithEqualPorts`.
