# Good clocks were flagged and penalized

Found in benchmark runs and in simulation.

**Symptom.** A right clock was flagged on a busy host, when its peers drifted together, or when it was a worker's only firm.

**Cause.** A shift was measured only against the median of the worker's firms, or against market time if there were no others.

**Fix.**

| Case | Change |
|---|---|
| A busy host | A shift counts only as far as [queueing cannot explain it](good-clocks-leave-reported-bounds.md) |
| Peers drift together | A clock that has kept market time is not flagged. It is still corrected to its peers' time, which keeps races fair, and gets the wider bound |
| One false report in a small market narrows the market offset's uncertainty, as the system simulation showed | While a clock disputes the offset and three or more reporting firms support it, no single firm sets the uncertainty (`GoodClockTest.oneFalseReportDoesNotRefuteRightClockInSmallMarket`) |
| A worker's only firm | A movement within the bound of market time is not followed. Nor is market time's slew, which the offset to the replica hosts' wall clocks shows |

**What remains.** Peers that drift so slowly that baselines absorb it give the same probes as right peers beside a market time that drifts. The
majority is then the reference. A new session also has no record of the peers' movement, so causality can flag the right clock after its next logon.

**Tests.** `KnownClockIssuesTest.goodClockIsNotFlaggedWhenPeersDriftTogether`, `GoodClockTest.slewOfMarketTimeDoesNotFlagOnlyFirmOfWorker`,
`MarketFitTest.overloadedWorkerThatDelaysEveryFrameFlagsNobody` and `GoodClockPropertyTest`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
