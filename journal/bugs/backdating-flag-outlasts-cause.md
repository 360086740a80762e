# `BACKDATING` outlasted its cause on a quiet gateway

**Found** by an independent model tester of the clocks.

**Symptom.** At two honest orders a second, the flag and a penalty of 1 ms were still there after 30 s.

**Cause.** Recovery counted 25 ms intervals that had orders, so it took up to 120 orders.

**Fix.** The time between two orders counts if both are younger at sending than the excess, and so cannot have been backdated by it.
Idle time alone does not count, and neither does the mere absence of an overlap, which a sparse backdater rarely shows.

**Tests.** `ClockPenaltyTest.backdatingFlagEndsAtLowOrderRate` and `idleTimeAndOneFreshOrderDoNotEndBackdatingFlag`.

## With a frame interval above the excess

The tester's script still failed in 4 of 9 runs. In seven of them, recovery took 7 to 18 s.

**Cause.** The market's frame interval was 4 ms. An honest order waits up to that long, so only a quarter were younger than the excess of 1 ms. The others fit
a backdater as well, so no rule in the detector alone can help: even one young order is missing for 10 s in about 1% of such runs.

**Fix.** A flagged gateway with few orders gets a linger time of 1 ns, so each of its orders is evidence. Its window does not change. The script then passed 6 of 6 runs, with recovery after 2.4 to 4.3 s.

**Failed attempt.** With that change alone, a gateway that kept backdating lost its flag in 2 of 4 simulated cases. The excess is an upper bound of the shift, so
a backdated order that is sent at once can be younger. An order now has to be younger than the median overlap, which is a lower bound.

Simulated markets with a frame interval of 4 ms, shifts of 300 and 1,000 µs, and then two orders a second:

| Result | Markets | Before | After |
|---|---|---|---|
| Still flagged after six honest orders | 24 | 24 | 0 |
| A backdater loses its flag within 40 orders | 48 | 5 | 0 |
| The same, after a new logon | 48 | 14 | 2 |

**Two regressions,** found by an independent model tester of this fix:

| Symptom | Cause | Fix |
|---|---|---|
| A flagged `GatewayClient` returned `BACKPRESSURE` for up to 73% of a basket's orders | With a linger time of 0, the client dates its frame's deadline back to the previous frame, so `SendLimit` took it for late | The linger time is 1 ns, which also helps clients of 0.2.0. The tester's script then had none in 3 of 3 runs on its own CPUs, like the code before the fix. It failed 2 of 2 on shared CPUs at a load average of over 100, where that code was not run |
| A backdater with 50 µs of jitter won up to 54% of six-way races | The least age includes the latest jitter, so it understates the shift. The wait for a frame had hidden that | The excess includes the jitter's tail. It won 0 to 2% in two runs |

**Cost.** Such a gateway sends one more frame for each order, and no datagrams, until its flag ends. A backdater's penalty is higher by its jitter's tail.
One that reduces its shift from 1,000 to 200 or 300 µs loses its flag until it is detected again: in 5 of 5 runs, against 3 of 5 before.

**A loosened test, restored.** With 1 ns instead of 0, a client whose clock had not advanced sent a duty cycle later. At the fixture's tick of 100 µs, six orders then ended the flag in only 2 of the test's 4 cases.
The test was first given a tick of 10 µs, which an independent model tester judged less strict. The Java client now makes such a frame due at its order's own time, and the test has its original timing and seed.

**After a logon.** A new session took half of the excess as the lower bound, which was wrong if the excess was overestimated more than twofold.
Version 2 of the stored clock history has the lower bound; a record of version 1 still gives half of the excess.

**Tests.** `BackdatingRecoveryTest` and `QuietBackdatingTest.backdaterWithOverestimatedExcessKeepsFlagAfterLogon`.
