# A Java feed's move waited at each full worker

Found by an independent model tester of the clients.

**Symptom.** A feed needed 6.5 to 6.8 s to leave a cut-off relay if all eight workers of the first backup were full, and 1.5 s otherwise.

**Cause.** Since [an earlier fix](feed-tries-every-worker-of-silent-relay.md), all workers of a full backup precede the next node. Each rejected candidate restarted the move's retry delay of 0.5 to 1 s.

**Fix.** After a full worker, a move tries that host's next untried worker without the delay. A return to the preferred relay keeps its delay.

**Cost.** A feed on a degraded relay makes one handshake for each worker of a full backup in each retry, instead of one in all.

**Test.** `CutOffRelayTest.movesToHealthyRelayBehindFullBackup`.
