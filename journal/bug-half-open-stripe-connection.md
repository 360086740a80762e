# Packet drops at the leader's batch port made every delivery late

Found by an independent model tester of the core.

**Symptom.** With all packets to the leader's batch port dropped, every delivery was late for 57 s, and `status` exited with 0.

**Cause.** Stripe connections have no heartbeat, so only the TCP keepalive closed a half-open one.

**Fix.** A replica sends each stripe before its key. A root relay that has a key, and for 1 s no data on a stripe connection that lacks that batch,
reconnects. If the port is still unreachable, the leader counts the relay as disconnected. One run of the tester's script then had a new leader
after 1.7 s, and `status` exited with 1. The protocol is unchanged.

**Cost and limits.** A stall of 1 s on one stripe connection now also closes the key connection. A half-open stripe connection to a follower is
detected only once it leads, or by the TCP keepalive. Between two relays only the TCP keepalive applies, because a relay also forwards keys without stripes.

**Open regression.** An independent model tester of the fix dropped the packets to every replica's batch port for 14 s. The leadership moved two or three times, because the followers'
half-open connections count as working. No order was refused, so the fix stays. `LeaderSelectionTest.keepsLeaderWhileEveryBatchPortDropsPackets` is expected to fail.

**Test.** `LeaderSelectionTest.replacesLeaderWhosePortDropsPackets`.
