# Packet drops at the leader's fragment port stopped trading for 11 s

Found by an independent model tester of the core.

**Symptom.** With all packets to the leader's fragment port dropped, no order was acknowledged for 11 s. At the key port, the failover took 2.8 s.

**Cause.** The leader counted a half-open connection as working until its idle timeout: 10 s for an ingress, 2 s for a relay.

**Fix.** A connection without data for 600 ms counts as absent in the comparison of the replicas and in `status`. It stays open. Time in which
the leader has disabled reading for backpressure does not count. One run of the tester's script then had a new leader after 1.3 s for either port.

**Cost.** `status` also names an ingress or root relay that is paused for over 600 ms as disconnected.

**Tests.** `LeaderSelectionTest.replacesLeaderWhosePortDropsPackets` and `keepsLeaderWhileIngressOrRelayIsPaused`.
