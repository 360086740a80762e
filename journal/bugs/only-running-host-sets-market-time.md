# A jump of the only running host's clocks moved market time

Fixed in part. Found by an independent model tester, on real processes.

**Symptom.** The only running replica has no live peer on another host, as in the default layout with two hosts down. Both of its clocks jump by 300 ms. When the other hosts returned, market time had moved by 300 ms, in three of three runs.

**Cause.** Only a link to another host shows such a jump, and a new offset in a connection's first exchange passed for a reboot of the peer.
The replica stayed synchronized, so the restarted replicas followed it, and [the fix for a detected jump](surviving-replica-sets-market-time.md) did not apply.

**Fix.** Each link keeps the peer's clocks from before the disconnection. A node that tracks no other host gives up its market time if a returning peer shows either of these, by over 40 ms plus 100 ppm of the absence:

- The peer's real-time clock has lost time, but no more than the gaps in this node's own duty cycles. A forward jump leaves such a gap.
- Both of the peer's clocks have gained alike, so it has not rebooted. This node may have been suspended.

A host that runs a majority of the replicas is exempt. The first version lacked that, and a jump of the only relay's host ended market time on all replicas.

The check takes one exchange, while the peer needs at least 500 ms to track this node. Market time then starts from the hosts' median clock.
In the tester's script on real processes, the first version kept market time in one run of three jumps, but lost it at the second jump of another run, at a load average of 150.
By the logs, the ingress and the relay had detected the jump and returned to their replica's time before it did, and the replicas then started from them.
Such a node now follows its own host's replica only if a majority of the replicas agrees. `nodesThatDetectJumpBeforeTheirReplicaDoNotReturnToItsTime` failed first.
Every node was then within 0.24 ms of UTC after each of three jumps, at a load average of 55.

The same check covers any node whose host was suspended until its time links timed out. Another model tester had found that such an ingress refused right clocks as `CLOCK_OUT_OF_RANGE`, and that such a relay left deliveries unmarked.
That tester's script, with eight suspensions of 2.5 to 6 s, now passes.

**Cost.** If only one host returns, the two real-time clocks disagree, and market time waits for the third or for a repair of the wrong clock.
It also waits if the jump was the returning host's, or if [that host's real-time clock is behind](slow-clock-after-reboot-delays-restart.md) by less than this node's stalls.

**Not built.** Any disagreement with a returning host could end market time. But real-time clocks are often wrong after a reboot, so one such host would prolong the outage, and two would move market time.

**Open.** Market time still moves in three cases, in virtual time by the whole jump:

- The jump is within that tolerance, which is 400 ms after an hour.
- The host was suspended, which leaves no gap, and the others have rebooted.
- A node on that host has restarted since the others went down. It has no earlier reading of their clocks, keeps the wrong time, and the replicas start from it. By the code, so does one that reaches no returning node until the replicas have started.

**Tests.** In `TimeSynchronizerTest`, `jumpOfOnlyRunningHostDoesNotMoveMarketTime` and `hostsThatReturnSeparatelyDoNotFollowJumpOfOnlyRunningHost` failed first.
`onlyRunningHostKeepsMarketTimeWhenAnotherRebootsWithWrongClock` and `hostOfAllReplicasKeepsMarketTimeWhenOnlyOtherHostJumps` guard against a needless wait. Each open case has an expected failure there.
