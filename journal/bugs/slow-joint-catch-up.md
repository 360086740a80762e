# Open: participants that fall behind together at the peak rate catch up slowly

## Symptom

Found by a model that ran the benchmark at the peak rate. When all 32 participants were behind, their lag fell by 0.13 s
a second. At half that rate they catch up.

## Cause

In [the profile](../peak-regression.md), the benchmark's four participant threads were the limit, at about 800 MB/s each
for eight feeds. `replay_rate_bytes` is over ten times the feed, so it is not the cause. An edge with 13 participants on six CPUs
[caught up](../edge-cost.md#changes) at 1.3 to 1.6 times the feed's rate with three participant threads, and at 1.8 to 2.3 with a thread for each.

That capacity explains the figure: 100 MB/s for each feed of 88 MB/s leaves 0.136 s a second. In simulation, 32 participants whose links
carry 1.125 and 2 times the feed read 1.129 and 2.007 times its batches, so no timeout, priority or rate limit holds them back.

## Fix

Distributed runs now have a thread for each such participant. None for the benchmark on one machine, whose participants have six or seven pinned CPUs. It needs more capacity or faster code: a byte costs the relay and the client about 0.9 ns each. `catch-up.toml`, with six participant threads, gave 1.2 times the feed's rate
in one run whose vCPUs waited for 324 s. Between real hosts without AVX-512 IFMA it was 1.0 to 1.1. [Three causes in the logic](../catch-up.md) of forwarding edges are fixed.

## Cost

None.

## Test

No expected-failure test, because the simulation shows no broken promise. A participant is promised an exact replay, and to become
live again if it reads faster than the feed, but no rate. A lag that falls by 0.13 s a second meets that.

`FeedCapacityTest.catchesUpAtCapacityOfSharedThreads` charges the costs above in virtual time: 1.25 ns a byte on a participant thread, and 0.9 on a worker. Eight participants on one thread then catch up at 1.13 times
the feed's rate, as in the benchmark, and on two threads at 2.27. Both equal the threads' capacity, so the logic wastes none of it. A test that required twice the rate from one thread would only compare two of its own
constants: it would fail whatever the relay and the client did, also after their code had become faster. `CatchUpTest.catchesUpTogetherWithAllSpareCapacity` and `EdgeCatchUpTest` cover limited links.
