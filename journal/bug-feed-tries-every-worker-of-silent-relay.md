# A Java feed tried every worker of a silent relay

Found by an independent model tester of the clients.

**Symptom.** A feed's relay was cut off, the next was paused, and a third was healthy. The move took 7 s with one worker on each relay, and 20 to 24 s with four,
so `tail` timed out. Python needed 6.3 s.

**Cause.** `RelayList` skipped only the current node, and the order by zone can put all workers of another next to each other.

**Fix.** After an attempt on one node, every other node comes first.

**Failed attempts.** None.

**Cost.** A backup whose worker is full has its next worker tried only after the other nodes.

**Test.** `RelayListTest`.
