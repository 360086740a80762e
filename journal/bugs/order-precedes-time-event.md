# Orders and events preceded an earlier `time` event

Fixed. Independent model testers of the clocks and of clients' records found both causes.

**Symptom.** With 500 µs of jitter, 7 to 10 orders in 25 s were up to 448 µs earlier than a preceding event. After a backward step of the replica hosts' clocks by 1 s, one event and up to 95 orders were earlier by up to 994 ms.

**Cause.** The event had the batch's base time, which limits sort keys, but an order's published time is its key less its penalty. And both events and orders took the current UTC offset, which follows a step at once.

**Fix.** An event has the base time less the model's largest penalty, and never decreases. An entry's UTC offset is raised as far as its earliest order needs to reach the last event. That also covers a penalty that grows just after an event.

| Option | Verdict |
|---|---|
| Subtract the largest possible penalty, 100 ms | Rejected. Every gate closure would be that late |
| Slew the offset after a backward step | Rejected. Events would stay in the future for longer, and close further products early |
| **Hold the time at the last event** | Chosen |
| Hold it however far ahead it is | Rejected. Clocks that were a year ahead for a second would end the events for a year. A resumption of trading discards a lead of over a day |

**A regression, found by the fix's model tester.** Clocks that were an hour ahead for 2 s then stopped the events, and froze the audit times, for an hour. A leader now follows a forward step of over 1 s only after 30 s.
Clocks that are ahead for longer still have that effect: the events that they caused are public, and any earlier time would contradict them.

**Cost.** Events trail by the largest penalty. For as long as a backward step lasts, `orders` shows about one UTC time for all new rows.

**Test.** `MarketEventTest`: `penalizedOrderPrecedesNoTimeEvent`, `backwardStepOfUtcRewindsNoTime` and `timeEventsContinueAfterRepairOfStep`.
