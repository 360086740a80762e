# A skewed path at the usual round trip is taken for clock error (open)

Found by an independent model reviewer. `sweep` exempted these markets from its two limits on accuracy, and no document
said so. The exemption is gone, so `sweep` exits with 1 when it draws such a market and misses a limit.

**How it shows.** In simulation, a quarter of 30 gateways have one direction longer and the other shorter by as much.

| Clocks | Skew | Accuracy | Raw stamps | Wrong among pairs published at 0.9 to 0.999 |
|---|---|---|---|---|
| Within 5 µs | 30 µs | 72.8% | 77.6% | 17% |
| Within 50 µs | 200 µs | 67.0% | 54.3% | 57% |

**Cause.** Equal round trips are the fit's evidence that paths are symmetric ([path asymmetry](path-asymmetry.md)). A gateway
with such a skew sends the same probes as one on a symmetric path whose clock is off by half the skew.

**No fix was tried.** Only a reported bound can distinguish the two, and a clock that degrades quietly reports the same
bound. Leaving both uncorrected would give up corrections on even paths.

**Tests.** The two `hiddenSkew` cases of `ScenarioSimulationTest` are expected to fail.
