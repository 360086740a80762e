# Open: punctual orders are refused if their resend takes too long

The manual has these cases as limits, with their bounds. An independent model reviewer found that they are limits only of this protocol.

**Symptom.** After an ingress fails, a gateway's punctual orders are refused as `OVERLOADED` if [its resend outlasts the hold](../../docs/concepts/limits.md#a-slow-resend), or if
[the ingress crashed during an outage of the leader](../../docs/concepts/limits.md#an-ingress-that-crashes-in-a-long-outage) and they are over 800 ms old.
Orders are also refused, as late, if the market does not wait at all: when a gateway [leaves an ingress that is only impaired or behind](../../docs/clients/gateway.md#failures), or
[loses one that serves under four firms](../../docs/concepts/limits.md#gateways-that-all-fall-silent). The tests below do not cover those two.

**Cause.** The failed ingress was the only witness of their arrival, so the service cannot tell them from backdated orders.

**What a fix can reach.** The reason is now right [if a handover is interrupted](interrupted-handover-refuses-as-late.md), and [resets that only the gateways see](reset-seen-only-by-gateways.md) get a handover. Nothing was built for the rest.

| Option | A slow resend | A crash in a long outage |
|---|---|---|
| A longer hold, or one that lasts while the gateway makes progress | A firm that resends slowly on purpose looks the same, and would hold the market and backdate for as long | No effect |
| A higher age limit | No effect | A firm could backdate by the whole outage, and a declared bound ends at 2.1 s |
| Digests of the frames at a second ingress, or a signed receipt from the first | They prove an order's age, but the market must still wait for its bytes, which a firm can withhold | Would fix it. It needs new messages and both clients |
| Whole frames [at a second ingress](unflagged-backdating.md) | Would fix it, at twice the frames and bytes | Would fix it |

Without a second copy, the slow resend is a limit in principle: no evidence tells a slow link from a slow firm, and they need opposite answers. The service could keep that copy, so both cases stay open.

**Tests.** The expected failures `SlowHandoverTest.refusesNothingIfResendOutlastsHold` and `ResentOrderTest.acceptsAllPunctualOrdersOfWorkerThatCrashedInOutage`.
