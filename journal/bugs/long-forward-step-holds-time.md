# Clocks that were ahead for over 30 s stop the `time` events

Open. Found by the independent model tester of [the fix for orders that preceded an event](order-precedes-time-event.md), which causes it.

**Symptom.** Most replica hosts' wall clocks are ahead for over 30 s, and are then repaired. No `time` event follows, and `orders` shows one UTC time for all new rows, until UTC reaches the last event.

**Cause.** The wrong events are public, and promise that no later order has an earlier time. That promise and one event a second cannot both hold. The service keeps the first, because engines have closed products by it.

**What is left to try.** A shorter step does the same if the leader changes during it, because each leadership starts a new `UtcOffsetFilter`; a second model tester showed that with a step of 8 s. One filter for each replica would cover it. The log could hold the true offset beside the raised one, which would repair the audit times. `status` does not report the hold.

**Test.** `MarketEventTest.timeEventsContinueAfterRepairOfStepThatLasted`.
