# A Java feed timed out beside a free worker of its own relay

Found by an independent model tester of the clients.

**Symptom.** Three of the preferred relay's four workers were full, and the backup was paused. A logon took 18.8 s, so `tail` timed out.

**Cause.** After each full worker of its own relay, the client tried the backup, which cost a timeout of 5 s.

**Fix.** The workers of the client's own relay count as one attempt, as [a backup's do](feed-tries-every-worker-of-silent-relay.md).

**Cost.** The retry delay of 100 ms applies to attempts, so a feed that no worker admits connects more often. With one relay dead and eight full workers on the backup,
the tester measured 37 connections a second instead of 8 for one feed, and 219 to 247 instead of 78 to 88 for ten. That rate is not reduced, and the same retries now
apply to the feed's own relay.

**Test.** `RelayLimitsTest.feedReachesFreeWorkerOfOwnRelayWhileBackupIsSilent`.
