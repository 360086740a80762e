# The soak collapses after three minutes

Found by a model that ran `soak.toml` on 0.4.0, shortened to 420 s and to 270 s, on an idle machine with 32 cores.

**Symptom.** Both runs collapsed, at about 160 and 188 s. They refused 24% and 18% of the orders, nearly all as late, and lost none. The second fell from 2 million orders a second to 300,000 before any fault, and stayed there.
It disconnected 184 healthy clients, and inverted 1,551 pairs beyond their true reported bounds.

**The harness's part.** The recording takes about 59 bytes an order, so it reached its limit of 16 GiB after 146 s. Only then did the checker start: uncompiled, with 0.9 µs of work an order, on
the five CPUs that no polling thread had, and with little memory left to absorb a delay. A full queue blocks the load threads. That fits the times of both collapses, but was not reproduced:
with a limit of 1 GiB, one run of 36 s on 32 idle cores held the rate, although paused participants then stayed 11 s behind.

**Fix of that part.** `RecordingPlan` predicts the recording's size. A run that exceeds the limit, now 30 GiB, is checked from its start and 3 s behind the load, so that the whole limit is slack, and its layout leaves two more CPUs
to the checker. Any other run touches its memory before the load. In the same run of 36 s, 687 of 72 million orders were refused, and the paused participants caught up.

**The service's part.** The inversions were [wrong corrections after a stalled probe](stalled-probe-keeps-correction.md), within the declared bounds.

**Afterwards.** One run of 250 s, on a machine that was shared with compilers, still failed: a gateway thread was up to 6.1 s late, and 10% of the orders were refused. That was not traced.
With 30 CPUs to itself, commit 9bde6c28 held the rate for all 20 minutes, in one run; [the figures](../../docs/reference/performance.md#twenty-minutes-at-the-peak) are in the manual.
That run preceded the fix of the corrections, and had 3,724 orders inverted beyond true reported bounds, all beside stalls. It has not been repeated.

**Inversions since that fix.** One run of `degrade.toml` inverted 1,615 pairs beyond reported bounds, in which 8 of 17.8 million orders of good clocks were late. The worst was stamped in the last millisecond before its clock stepped back by 500 µs.
A frame has one correction, which includes the step, so that order was 484 µs late, within its declared bound. That passes about 290 orders at the scenario's rate. The other seven were not recorded.
[The guarantees](../../docs/concepts/guarantees.md) allow it: reported bounds order only under `strict_reported_bounds`, where a step's frame has no correction. The earlier correction would instead put the orders after the step early.
Correcting both needs the step's position in the frame, which the protocol does not carry.

**Test.** The expected failure in `StalledProbeTest` shows the order before a step. `RecordingSetTest.replaysEventsAfterTheDelayFarBelowTheMemoryLimit` and `ThreadLayoutTest` cover the harness's part. None shows the rest, which needs the whole machine for minutes.
