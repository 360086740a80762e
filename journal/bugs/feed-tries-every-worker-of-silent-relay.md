# A Java feed tried every worker of a silent relay

Found by an independent model tester of the clients.

**Symptom.** A feed's relay was cut off, the next was paused, and a third was healthy. The move took 7 s with one worker on each relay, and 20 to 24 s with four,
so `tail` timed out. Python needed 6.3 s.

**Cause.** `RelayList` skipped only the current node, and the order by zone can put all workers of another next to each other.

**Fix.** After an attempt on one node, every other node comes first. Another model tester found the same delay in both clients with a backup's former host, so in Java another host also precedes a second worker.

**Regressions,** found by that tester and a third. A backup with three full workers cost three attempts on a silent relay, or 20 s. The other workers of a full one now follow at once, each one time.
With eight full workers, the retries of the feed's own silent relay between them then took over 22 s, so a backup's workers now count as one attempt.

**Left open at first.** Python still tried every worker of a former host, which took 22 s. Ranking untried hosts first was undone: behind a proxy, it preferred unreachable
advertised hosts, and one reset then cost 11 s instead of 0.3 s.

**Cost.** A backup with one hung worker has its next worker tried only after the other nodes.

**Fixed** by [the endpoint selector](../endpoint-selector.md). Hosts are dialed concurrently, each at one worker, so a silent one delays the next by 250 ms.

**Test.** The vector "every node and address precedes a second worker", and `RelayLimitsTest`.
