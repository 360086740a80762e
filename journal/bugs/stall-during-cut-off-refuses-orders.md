# Open: a stall gets punctual orders refused while an ingress is cut off from its gateways

We looked for this in virtual time, after the script of [the dropped replies](ingress-cut-off-from-gateways.md) had failed once on an overloaded host and then passed. That this was the cause of that failure is an inference.

**Symptom.** An ingress's replies to its six gateways are dropped, and two of them stop sending. Each gateway submits 2,000 orders a second. Without a stall no order is refused.

| Stall | Starts after the first dropped reply, ms | Refused orders of those gateways |
|---|---|---|
| The clients, 30 ms | -20, 10, 60, 140 | 0, 0, 208, 209 |
| The clients, 120 ms | -20, 10, 60, 140 | 1,007, 503, 938, 1,607 |
| The worker, 30 or 60 ms | -20, 10, 60, 140 | 0 |
| The worker, 120 ms | -20, 10, 60, 140 | 73, 1,301, 0, 0 |

**Cause.** While `SlotCloser` holds the slots for a handover, it refuses an order on the worker's own sessions that is more than `max_window` old, also in a shared stall.
The refusals of the stalls of 120 ms that precede that hold were not traced.

**Not built.** Admitting a shared stall's orders during the hold. Firms can [feign the isolation](../../docs/concepts/limits.md#gateways-that-all-fall-silent), and the hold waits without charging their credit, so they could backdate by more than today.

**Test.** The expected failure `LostGatewayPathTest.refusesNothingInSharedStallWhileRepliesAreDropped`.
