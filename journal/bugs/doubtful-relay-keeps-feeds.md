# A relay with a doubtful clock kept its participants

**Fixed.** Found by the system simulation. A relay whose links to the replicas were throttled or blocked delivered every batch late, and its participants stayed.

**Cause.** Without probe exchanges the relay's clock bound grows by 100 µs a second. A doubtful clock's bound counts twice toward the late mark, so with a
`spread_target` of 2 ms every delivery was late from about 0.87 ms. The relay reported the bound once, as its send lag, and the leader excludes a relay only above 2 ms.
In eight failed runs the bound was 1.4 to 1.7 ms at the end.

| Option | Result |
|---|---|
| Weight the bound in the reported lag | Not built. The report takes the faulty link; in one of the eight runs the leader no longer counted that relay |
| Treat every doubtful relay as degraded | Not built. A relay with a narrow bound still delivers on time, so the move would gain nothing |
| **The relay marks itself as degraded while it is doubtful and its bound exceeds a quarter of `spread_target`** | The bound then takes half of the target, so participants move before every delivery is late |

This decision has no window and no capacity check; the other relay's `SendCapacity` limits the logons. It was tested only in simulation.

**Test.** `LastingFaultsTest.participantsLeaveRelayWithDoubtfulClock` fails without the fix at 5, 10 and 20 kB/s. Its first form, at 2 kB/s and for 10 s, passed without it.
