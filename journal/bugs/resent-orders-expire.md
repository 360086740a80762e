# Open: punctual orders are refused if their resend takes too long

The manual has these cases as limits, with their bounds. An independent model reviewer found that they are limits only of this protocol.

**Symptom.** After an ingress fails, a gateway's punctual orders are refused as `OVERLOADED` if [its resend outlasts the hold](../../docs/concepts/limits.md#a-slow-resend), or if
[the ingress crashed during an outage of the leader](../../docs/concepts/limits.md#an-ingress-that-crashes-in-a-long-outage) and they are over 800 ms old.
Orders are also refused, as late, if the market does not wait at all: when a gateway [leaves an ingress that is only impaired or behind](../../docs/clients/gateway.md#failures), or
[loses one that serves under four firms](../../docs/concepts/limits.md#gateways-that-all-fall-silent). The tests below do not cover those two.

**Cause.** The failed ingress was the only witness of their arrival, so the service cannot tell them from backdated orders.

**Fix.** None was attempted. Frames or their digests [sent to a second ingress](unflagged-backdating.md) would prove the arrival, at twice the frames.

**Tests.** The expected failures `SlowHandoverTest.refusesNothingIfResendOutlastsHold` and `ResentOrderTest.acceptsAllPunctualOrdersOfWorkerThatCrashedInOutage`.
