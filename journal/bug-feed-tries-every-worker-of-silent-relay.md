# A Java feed tried every worker of a silent relay

Found by an independent model tester of the clients.

**Symptom.** A feed's relay was cut off, the next was paused, and a third was healthy. The move took 7 s with one worker on each relay, and 20 to 24 s with four,
so `tail` timed out. Python needed 6.3 s.

**Cause.** `RelayList` skipped only the current node, and the order by zone can put all workers of another next to each other.

**Fix.** After an attempt on one node, every other node comes first. Another model tester found the same delay in both clients with a backup's former host, so another host also precedes a second worker.

**A regression,** found by that tester. A backup with three full workers cost three attempts on a silent relay, or 20 s. The other workers of a full one now follow at once, each one time.

**Cost.** A backup with one hung worker has its next worker tried only after the other nodes.

**Tests.** `RelayListTest` and `test_endpoint_rotation.py`.
