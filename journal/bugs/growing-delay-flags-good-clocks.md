# A delay that grew after a logon flagged a good clock

Found by an independent model tester, in one of seven runs of real processes on four busy cores.

**Symptom.** A gateway with a true report was flagged `BOUND_REFUTED` for 2.7 s, about 2 s after its logon, while its load was rising. No bound was broken.

**Search.** Its probes were not recorded, so this is a cause with the same symptom, and may not be that run's. The first guess, a cold JVM whose delays shrink, flagged none of 600 simulated gateways.
Delays that grow gradually from the logon flagged good clocks after 1.4 to 8 s, and left them up to 390 µs wrong.

**Cause.** In the first seconds the filter knows neither the rate nor the queueing. It explained one direction's growth as a rate, and the other's as queueing, so its delay stayed the usual one.
The limit on queueing is three times its mean, which a linear growth never reaches. Once the delay did count as unusual, the false slew was kept.

**Fix.** `DelayGrowth` compares the fastest of the last eight blocks with earlier ones, and that growth counts as noise of the measured slew. The runs have 4,800 gateways whose delays grow after their logon:

| Growth counts as noise | Flagged | Over 100 µs wrong |
|---|---|---|
| Not at all | 62 | 129 |
| Half of it | 1 | 10 |
| **All of it** | 1 | 6 |
| On new seeds: not at all; all of it | 45; 2 | 109; 8 |

Without raw time it hid real repairs in three existing tests, because only transits show a slew there. So it applies only with raw time, which both clients send.

**Test.** `GrowingDelayTest` failed in all four cases before.
