# Clocks that were ahead for over 30 s hold the published time

Partly fixed. Found by the independent model tester of [the fix for orders that preceded an event](order-precedes-time-event.md), which causes it.

**Symptom.** Most replica hosts' wall clocks are ahead for over 30 s, and are then repaired. No `time` event followed, and `orders` shows one UTC time for all new rows, until UTC reaches the last event. Any backward step did the same.

**Cause.** The wrong events are public, and promise that no later order has an earlier time. The service keeps that promise, because engines have closed products by it.

**Fixed: the events continue.** We first held that this promise excludes an event every 500 ms. It does not, since an event may repeat its predecessor's time. An event is now also due whenever the hosts' UTC enters its next interval.
`timeEventsContinueAfterBackwardStep` and `timeEventsContinueAfterRepairOfStepThatLasted` failed first.

**Fixed: a shorter step during an election.** A second model tester showed the same with a step of 8 s, because each leadership started a new `UtcOffsetFilter`. Each replica now has one, which it also polls as a follower.
The filter lets the repair of a backward step pass at once. Since it now lives as long as the process, that exemption ends 30 s after UTC has caught up.
`timeEventsContinueAfterRepairOfStepDuringElection` and `filtersForwardStepAfterUtcHasPassedEarlierStep` failed first.

A replica that starts during the step, and then leads, still publishes it. Starting the filter from the last logged offset was rejected without a trial: after a full stop that offset can be wrong by the length of the stop, and so would be 30 s of audit times.

**Open: the held time.** It is [a limit in principle](../../docs/concepts/limits.md#clocks-that-were-ahead). Logging the repaired offset would give orders a time before a published event, which is the bug that the hold fixed.

**Test.** `MarketEventTest.logsUtcAfterRepairOfStepThatLasted` is an expected failure.
