# Punctual orders were refused as late in a failover or handover

Found in the project's own fault runs at 2 million orders a second.

**Symptom.** An ingress's kill refused 430,000 to 670,000 orders as `WINDOW_CLOSED`, and a leader's pause or partition up to 1.3 million.

**Cause.** The market waits at most 150 ms for a gateway's backlog, however little capacity the surviving ingress has, and the rest counted as late.
If the leader's hold expired first, it also closed the sessions, whose new handshakes added to the load. A failover leads there too: the catch-up
can get an ingress [excluded or evicted](bug-punctual-orders-refused-without-fault.md).

**Fix.** The leader ends an expired hold without closing a session. It tells the new worker from which time the gateway's windows were open
at the handover, the eviction, or the stall that made it leave. Until the gateway has caught up, such an order that misses its window is refused as `OVERLOADED`. It is still
`WINDOW_CLOSED` if it was late before, or if the gateway resent nothing within the handover's timeout.

**What it does not do.** It adds no capacity, so these orders are still refused, under another reason. So are orders whose hold ends because the worker's link to the leader is reset, although no capacity is lacking there. A longer hold would let one firm stall the market, and
[backdate](bug-unflagged-backdating.md) by as much. The gateways with the longest backlogs lose most.

**Still open.** An eviction is not in the next leader's memory, so orders that are resent across both are `WINDOW_CLOSED`.
`EvictionTest.refusesNothingAsLateIfLeaderFailsAfterEviction` is expected to fail. After the fix, one run of `faults.toml` at 100,000 orders a second on a
starved host refused 27 orders as late at the ingress's kill, but 118,475 around the wiped disk and 443,025 at the full restart. Their cause was not traced.

**Cost.** One field in `LogonAccepted`, between nodes.

**Tests.** `SlowHandoverTest` and `EvictionTest`. Two cases of `ResentOrderTest` had required `WINDOW_CLOSED` for punctual orders, and now require `OVERLOADED`.
