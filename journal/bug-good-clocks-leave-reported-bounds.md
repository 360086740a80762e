# Good clocks were moved beyond their true reported bounds

Found in benchmark runs.

**Symptom.** `faults.toml` inverted 16.6 million pairs of honest orders beyond their reported bounds, and `two-failovers.toml` 153,482. The declared bounds held.

**Causes.** The probes of those runs were not kept. These causes come from recorded runs at lower rates, and from simulation.

| Cause | Evidence |
|---|---|
| A shift was measured only against the worker's other firms, so their queues moved a clock whose own probes were unchanged | With standing queues, handovers and failovers, 200 of 200 simulated markets moved a good clock beyond its report, by up to 2.9 ms. They had 2,788 false flags |
| An envelope that contradicted the filter replaced it at the filter's weight, however congested the envelope was | `faults.toml` at 100,000 orders a second moved a clock with a report of 14 µs by 188 µs, which inverted 1,802 pairs |
| A baseline from a standing queue, as after a handover, entered the fit as precise | Residuals of up to 59 µs in 5 of 40 simulated markets, once the first cause was fixed |
| The oscillator's rate was integrated over receive times, so a queued frame looked like a step | A queue of 1 s flagged a simulated clock whose oscillator was 90 ppm off |
| A worker's only firm was corrected for an error of the worker's market time | Simulation |
| The leader [raised late orders in a handover](bug-late-order-raised-in-handover.md) | Fixed earlier |

**Fix.** A queue only lengthens a transit. `ProvenShift` keeps the least movement of each clock that its own transits require, net of the
median of that figure over the firms. The followed shift is limited to it, plus 5 µs, plus its excess over 15 µs for the proof's lag. Where
every probe queues, the usual queueing is also allowed, up to the bound of market time. The proof persists, so a later queue clears no flag.
A baseline's deviation includes its delay beyond the path's, which a session inherits.

**Cost.** A drift that begins during a standing queue in both directions is followed only when the queue ends, or [counts as path](bug-drift-after-longer-path.md) after 1.6 s. No bound became wider:

| `bilbrook simulate`; before, after | Gain | Bound ratio, p50 | p99 |
|---|---|---|---|
| `peak.toml` | 1.02, 1.02 | 1.31, 1.31 | 1.53, 1.53 |
| `degrade.toml` | 0.99, 0.99 | 1.27, 1.27 | 1.52, 1.52 |
| `drift.toml` | 0.98, 0.98 | 1.27, 1.27 | 1.51, 1.51 |

**Failed attempts.** Comparing a baseline with the session's shortest round trip discarded a good baseline when the route became shorter. Adding a
worker's queueing to the uncertainty of its centre changed no result.

**What remains.** A correction is an estimate, and only `strict_reported_bounds` keeps every time within its report. Two of 100 simulated markets (`-DgoodClockSeedCount=100`) still had a residual of 49 µs under a report of 45. If a gateway's last two sessions never saw an empty queue, a queue that moves from
one direction to the other gives the same probes as a shift.

**Tests.** `GoodClockPropertyTest`, `GoodClockTest` and `KnownClockIssuesTest.errorOfMarketTimeDoesNotMoveGoodClockBeyondItsReport`.
