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
| The leader [raised late orders in a handover](late-order-raised-in-handover.md) | Fixed earlier |

**Fix.** A queue only lengthens a transit. `ProvenShift` keeps the least movement of each clock that its own transits require, net of the
median of that figure over the firms. The followed shift is limited to it, plus 5 µs, plus its excess over 15 µs for the proof's lag. Where
every probe queues, the usual queueing is also allowed, up to the bound of market time. The proof persists, so a later queue clears no flag.
A baseline's deviation includes its delay beyond the path's, which a session inherits.

**Cost.** A drift that begins during a standing queue in both directions is followed only when the queue ends, or [counts as path](drift-after-longer-path.md) after 1.6 s. No bound became wider:

| `bilbrook simulate`; before, after | Gain | Bound ratio, p50 | p99 |
|---|---|---|---|
| `peak.toml` | 1.02, 1.02 | 1.31, 1.31 | 1.53, 1.53 |
| `degrade.toml` | 0.99, 0.99 | 1.27, 1.27 | 1.52, 1.52 |
| `drift.toml` | 0.98, 0.98 | 1.27, 1.27 | 1.51, 1.51 |

A run of `peak.toml` on a contended host suggested a loss of gain, from 0.89 to 0.84. In `simulate`, at 50,000 to 100,000 orders a second, there is none. With the file's delay jitter, 40 µs and 150 µs,
0.2.0 gains 0.99, 0.98 and 0.95, and the estimator with this fix 0.99, 0.98 and 0.96. No idle host was available for a comparison on real processes.

**Failed attempts.** Comparing a baseline with the session's shortest round trip discarded a good baseline when the route became shorter. Adding a
worker's queueing to the uncertainty of its centre changed no result.

**Further causes.** A search of 1,200 simulated overloaded markets (`-DgoodClockSeedCount=1200`) found 18 with a good clock beyond its report. The worst was moved by 1.27 ms, and three clocks were flagged.

| Cause | Fix |
|---|---|
| A standing queue counted as the path. When it emptied for one block and returned in one direction, the other direction proved a shift | One shorter round trip ends the longer path |
| The shortest path reversed such a shift in full, although part had decayed, which left a proof in the opposite direction | The decayed part is not reversed |
| Baselines are net of the worker's common offset, which the peers' queues move. Baselines from different times were therefore not comparable | Each is compared with the gateway's own proven offset. Its distance from the firms' median of that difference counts as noise, and that median limits the common offset in the fit |
| The fit took a distorted baseline for an unsynchronized clock | Far beyond an unrefuted report, it is taken for the path |
| A session without a baseline passed no path delay to the next | It passes the least one known |

| Same search | Markets beyond a report | Worst residual | Flags | RMS error |
|---|---|---|---|---|
| Before | 18 | 1,269 µs | 3 | 5.27 µs |
| After | 5 | 84 µs | 0 | 5.18 µs |

Letting a queued gateway follow its peers' proven shift changed no result. Freezing a baseline during a queue removed one more market of the 1,200, and was not kept.

**What remains.** A correction is an estimate, and only `strict_reported_bounds` keeps every time within its report. In the worst of the five markets, the
delays are 310 µs up and 412 µs down for 2.6 s, and then 561 and 254 µs. A path with the first delays, a new queue of 93 µs on its uplink and a clock that falls behind by 158 µs gives the same probes.
That [must be followed](drift-after-longer-path.md).

**Tests.** `GoodClockPropertyTest` (whose queues that change direction pass since [the filter](../clock-filter.md)), `GoodClockTest` and `KnownClockIssuesTest.errorOfMarketTimeDoesNotMoveGoodClockBeyondItsReport`.
