# A noisy clock with very dense traffic lost races

Found by an independent model tester. It was a cost of [the rule for bursts](../bursts.md), which 0.4.0 did not have.

**Symptom.** The target is 8% of six-way ties. In `BurstRace`, a clock with 500 µs of jitter won 7.8% at 20,000 orders a second, and 1.3% at 40,000. On an overloaded host, one with 200 µs won 4.4% at 16,000.

| Cause | Fix |
|---|---|
| The running maximum delayed its orders by more than the 250 µs that a model could compensate, because every batch waited for the largest compensation | The wait stays limited to 250 µs, but the compensation does not. It only cancels a delay, and the gateway's watermark trails its clock by 4.2 deviations, so its keys stay above the horizon. One that does not is clamped, as after a change of the model |
| `OrderGaps` took the jitter's last bin for bounded. That predicts far shorter gaps than dense traffic has, so the rate was underestimated | The last bin counts as an exponential tail |
| Gaps of 2 to 6 deviations, as from a host's stalls, lowered the estimated rate, although the leader treats them as pauses | A pause starts at 2 deviations, plus 14 mean intervals |

[The decision](../bursts.md#dense-traffic-and-the-threshold-for-a-pause) has what each gains. On real processes of an overloaded host, at 500 µs and a nominal 40,000 orders a second, one run without the last fix won 6% of 1,594 ties,
and one with it 17% of 1,019. That run had 6 mean intervals in place of 14.

**Cost.** More compensation raises the gain from [a pause before a race](pause-before-race.md). A new threshold offsets that: over 3 to 50 orders per deviation, the largest share fell from 69 to 61%. At 500 µs and 100,000 orders a second it rose from 56 to 61%.
With a pause of four deviations at 40,000 orders a second, it rose from 26 to 30%.

**Second report.** A second model tester ran the fix on real processes, at a load average of 90 to 210 on 32 CPUs. In three runs at a nominal 40,000 orders a second, the noisy clock won 0 to 7.8% of the ties.
In two of them it won 35 and 44% in the 3 s after its jitter had ended. Neither was traced, and no run was on a quiet host. An earlier run on an overloaded host had a median penalty of 5 ms and won 0.5%; its flags were not recorded.

**Cause.** The compensation was about two deviations, and was right only for the modelled jitter and rate. An underestimated rate shut the clock out. When the jitter ended, the compensation outlasted it,
and placed exact stamps over 600 µs early.

**Fix.** [Averaging](../dense-traffic.md) needs no compensation. Shares in the second tester's script on real processes, one run each:

| Host | 40,000 orders a second, 8 s | 3,000, 3 s | 40,000, 5 s | The 3 s after the jitter ends |
|---|---|---|---|---|
| Quiet | 10.0% of 2,336 | 12.0% of 927 | 8.3% of 1,467 | 16% of 923 |
| A load average of 140, where the script sent about a quarter of its orders | 5.4% of 629 | 6.5% of 294 | 0 of 248 | 5% of 57 |

On the overloaded host the script ran in short slices, and raced only well inside them. `BurstRace` reproduces that: a gateway that sends only in the 12, 8 or 6 ms before each race, of 25 ms, wins 5%, 5% and none.
Pauses that cover over 70% of the time make the slices count as bursts, whose further orders [are later](../../docs/concepts/fairness.md#bursts). Averaging those would reward the first order of every burst, so this case is open.

## A lead after the jitter ends

**Symptom.** In one of three runs of a third model tester, the clock was 5 to 10 µs early after its jitter had ended, and won 50 to 90%.

**Trigger.** In simulation it needs jitter from the logon on. The tester's script with that change won 54 to 70% for 5 s in one of four runs on real processes, and none for 5 s in another. The tester's own run kept no probes.

| Cause | Fix | Markets of 150 with an error over 4 µs, at 500 and 125 µs of jitter |
|---|---|---|
| | | 37 and 12 |
| The first reading's jitter entered the usual rate between the host's clocks, as up to 3,000 ppm. The true rate then passed for a drift, and the transits that contradicted it for a new route | That rate's tolerance includes the jitter's extent | |
| When the jitter ended, the tracked offset moved by its former error, which also passed for a route | The tolerance for a route uses the larger deviation of two blocks | 3 and 11 |
| The baseline gave noisy blocks the weight of quiet ones | The weight includes the tracked offset's deviation. The extent also rose from 3 to 4.2 deviations | 1 and 7 |

The rules were chosen on these seeds.

**Cost.** In the first seconds of a session with over 10 µs of jitter, the host's clocks show only a faster drift. Transits still measure it.

**A fourth cause.** With these fixes, four runs on real processes at a load average of 170 ended with errors of 3 to 14 µs, and two won nearly every tie. Their recorded probes showed false steps:
with few probes, one noisy reading moves the tracked offset by over 20 µs, and a step is corrected in full. An unsignalled step must now also exceed one deviation of the jitter; a smaller change counts as slew.
In 240 simulated markets with a probe every 4 or 16 ms and queues of 1 or 5 ms, those with a false step fell from 217 to 3, and those with an error over 6 µs from 129 to 33.
In four further runs on real processes, at a load average of 80, the clock won 11 to 21% from 3 s after its jitter had ended. One of them had 58% from 1 to 2 s.

**What remains.** The largest error in those markets is still 214 µs, against 245 before, and was not traced.
With dense probes, up to 6 µs remain: the baseline keeps an error of the noisy readings. The slew cancels it in full, but the leader corrects only a part of a small baseline.
Moving that slew into the baseline once the jitter ends made it worse, with 3 and 30 markets, probably because the leader's estimate follows the baseline late.

**Test.** `BurstRaceTest`: `gatewayWithVeryDenseTrafficWinsItsShare`, `gatewayWithOnOffTrafficWinsItsShare` and `exactStampsGainNothingUnderModelOfNoisyClock`. `JitterEndTest.endedJitterLeavesNoLargeCorrection` failed before. Both classes have expected failures.
