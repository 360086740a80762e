# Packet drops at the leader's batch port made every delivery late

Found by an independent model tester of the core.

**Symptom.** With all packets to the leader's batch port dropped, every delivery was late for 57 s, and `status` exited with 0.

**Cause.** Stripe connections have no heartbeat, so only the TCP keepalive closed a half-open one.

**First fix.** A root relay reconnected if it had a key, and for 1 s no data on a stripe connection that lacked that batch. One run of the tester's script then had a
new leader after 1.7 s. But only a leader sends keys, so a follower's half-open connections counted as working. With every replica's batch port dropping packets
for 14 s, an independent model tester saw the leadership move two or three times.

**Fix.** Every parent sends its keepalive on idle stripe connections too, and a child reconnects after 1 s of silence on one. That covers followers and inner
relays, and replaces the comparison of batch numbers. It costs 20 small messages a second on each connection.

**Test.** `LeaderSelectionTest.replacesLeaderWhosePortDropsPackets`, and `keepsLeaderWhileEveryBatchPortDropsPackets`, which failed before.
