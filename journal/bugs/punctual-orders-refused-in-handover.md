# Punctual orders were refused as late in a failover or handover

Found in the project's own fault runs at 2 million orders a second.

**Symptom.** An ingress's kill refused 430,000 to 670,000 orders as `WINDOW_CLOSED`, and a leader's pause or partition up to 1.3 million.

**Cause.** The market waits at most 150 ms for a gateway's backlog, however little capacity the surviving ingress has, and the rest counted as late.
If the leader's hold expired first, it also closed the sessions, whose new handshakes added to the load. A failover leads there too: the catch-up
can get an ingress [excluded or evicted](punctual-orders-refused-without-fault.md).

**First fix, for the reason only.** The leader ends an expired hold without closing a session. It tells the new worker from which time the gateway's windows were open
at the handover, the eviction, or the stall that made it leave. Until the gateway has caught up, such an order that misses its window is refused as `OVERLOADED`. It is still
`WINDOW_CLOSED` if it was late before, or if the gateway resent nothing within the handover's timeout.

**Second fix.** The hold also ended in four cases in which the gateway had resent its orders in time. None of them refuses an order now.

| The hold ended because | Change |
|---|---|
| The resent orders were still queued between the new worker and the leader at `eviction_timeout` | The leader first reads that worker's fragments up to the time of the expiry, unless its merge buffer is full |
| The worker's link to the leader was reset | The hold and the worker's handover both continue |
| The leader changed while the gateway was resending | The worker repeats the logon, which starts a hold at the new leader |
| `LogonAccepted` was lost with the link or the leader | A repeated logon of a reconnecting gateway is a handover |

A new leader now takes the time of an earlier eviction from the entry that closed the session, and a worker's restart counts as an eviction.
Both had given `WINDOW_CLOSED`. Those orders arrive after the market has passed them, so they stay refused.

**Third fix.** With [order streams](../order-streams.md) only a failure needs a resend, and it gets the whole `eviction_timeout`.

**A [limit in principle](../../docs/concepts/limits.md#a-slow-resend).** A gateway that needs longer than the worker's timeout to resend its backlog has the rest refused as `OVERLOADED`. A worker
cannot tell a lack of capacity from a firm that resends slowly on purpose, which could then stall the market and
[backdate](unflagged-backdating.md) by as much. The gateways with the longest backlogs lose most.
`SlowHandoverTest` tests the bound.

**A failed attempt.** Each full frame of resent orders extended the worker's timeout by 50 ms, and the leader waited up to 800 ms. That test passed.
But one gateway with a link of 5 MB/s then delayed the others by 933 ms in a simulation, instead of 290 ms, and 2,055 orders were still refused.

**Cost.** One field in `LogonAccepted`, between nodes. The market waits for a handover's orders as long as their worker lags.

**Tests.** `SlowHandoverTest`, `EvictionTest` and `ResentOrderTest`.
