# A large backlog hardly drained at the peak rate

A regression from the fix for [large baskets](equal-stamp-basket.md), found in the project's own comparison with 0.2.0.

**Symptom.** In `faults.toml`, a killed ingress caused an outage of 0.5 to 3.3 s instead of 0.3 to 0.9 s. In one run it lasted into the
leader's pause, and punctual orders were refused.

**Cause.** While the leader waits for a handover, more than 131,072 orders become pending. `PendingTimes` then took each order through two
heaps. Timers in the leader showed about 250 ns an order for that, so it sequenced 2.3 million orders a second, against about 5 million
in other catch-ups. At a load of 2 million, little remained for the backlog.

**Fix.** Each gateway's times are in a sorted array, to which nearly all are appended. A batch's span is estimated by binary searches and
copied as a whole. Single keys are merged only for a batch that no estimated span fills. A handover's logon also no longer passes over all pending orders.

**Cost.** Times that arrive far out of order are sorted in a temporary array.

**Test.** `PendingTimesTest`. [A selection from runs](../leader-merge-cost.md) has since replaced the sorted arrays.
