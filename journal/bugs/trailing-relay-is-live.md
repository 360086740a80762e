# A feed was live on a relay that had just lost its leader

Found by an independent model tester of the clients, on real processes.

**Symptom.** A relay was cut off less than 250 ms before a Java feed started there. In 14 of 16 starts the feed was `LIVE` without about 100 ms of records that another relay had delivered.

**Cause.** The relay stated the end of its own spool, and sends every batch under 250 ms old as live. Only its heartbeats waited for the leader.

**Fix.** The reply to a `Locate` of a sequence number waits until the relay has heard from the leader, or for 250 ms, after which every earlier batch counts as replayed.
A saved position has no such reply, and delaying `LogonReply` would slow every failover. So that client also waits for a batch that is released after its logon, or for a live heartbeat.
Its `isAtLiveEnd` therefore needs one new batch.

**Test.** `SnapshotStartTest.isNotLiveOnRelayThatHasJustLostItsLeader` failed first, for both starts.
