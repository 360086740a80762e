# A session end preceded its client's last orders

Found by an independent model tester. A client sent five bids and closed, all replicas restarted, and its ingress was paused. The feed had the end and then the bids, which the example engine filled.

**Cause.** The log called the session disconnected but still open, while only the failed leader had queued the orders. The next leader closed a session at the end of its lease only if it was
connected. So it published the end, and then accepted the worker's retained fragments.

**Fix.** The expiry of a lease closes every open session, in the entry of the end or an earlier one. No leader accepts a run of a closed session.

**Cost.** The orders that a dead client left at a worker which stays silent for the whole lease are in no feed, and were never acknowledged.

**Test.** `QueuedOrderTest.noRetainedOrderFollowsSessionEnd`. `SystemSimulationTest.keepsPromisesToIdleAndClosingGateways` found it in 3 of 60 seeds.
