# One jump of the leader's clock moved market time for good

Fixed. Found by an independent model tester of the clocks.

**Symptom.** With no session open, the leader's clocks jumped by 600 s. The feed had a `time` event ten minutes ahead, and the next leader stepped every node to it.

**Cause.** The horizon is the least of the sources' closed times and the leader's own. Without a session that left one unverified clock, and a logged horizon is a floor for market time.

**Fix.** Without a session the horizon stops at `MarketClock.getMaxHorizonNs`, the send time of the last probe that another kernel has answered. An entry's proposal time comes from a `VerifiedClock`.

| Option | Verdict |
|---|---|
| `VerifiedClock` for the horizon too | Rejected. It passes a jump of under 2 ms, and any jump after 3 s without a probe |
| Require a second source | Rejected. A market with one ingress, or none, needs its `time` events |

**Cost.** While no session is open, `time` events lag by up to 10 ms more, and stop if the leader has no time link to another host.

**Test.** `LostMarketTimeTest.jumpOfLeaderWithoutSessionsMovesNoOtherNode`.
