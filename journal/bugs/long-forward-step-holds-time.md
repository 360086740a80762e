# Clocks that were ahead for over 30 s stop the `time` events

Open. Found by the independent model tester of [the fix for orders that preceded an event](order-precedes-time-event.md), which causes it.

**Symptom.** Most replica hosts' wall clocks are ahead for over 30 s, and are then repaired. No `time` event follows, and `orders` shows one UTC time for all new rows, until UTC reaches the last event.

**Cause.** The wrong events are public, and promise that no later order has an earlier time. That promise and one event a second cannot both hold. The service keeps the first, because engines have closed products by it.

**Fixed: a shorter step during an election.** A second model tester showed the same with a step of 8 s, because each leadership started a new `UtcOffsetFilter`. Each replica now has one, which it also polls as a follower.
The filter lets the repair of a backward step pass at once. Since it now lives as long as the process, that exemption ends 30 s after UTC has caught up.
`timeEventsContinueAfterRepairOfStepDuringElection` and `filtersForwardStepAfterUtcHasPassedEarlierStep` failed first.

A replica that starts during the step, and then leads, still publishes it. Starting the filter from the last logged offset was rejected without a trial: after a full stop that offset can be wrong by the length of the stop, and so would be 30 s of audit times.

**What is left to try.** The log could hold the true offset beside the raised one, which would repair the audit times. `status` does not report the hold.

**Test.** `MarketEventTest.timeEventsContinueAfterRepairOfStepThatLasted`.
