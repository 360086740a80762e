# Orders are refused when an ingress loses only its gateways

Found by an independent model tester who checked a record of the clients' requests. A cut of 1 s between one ingress and its gateways refused 1,829 orders.

**Cause.** The worker still reaches the leader. It waits `max_shared_stall` for its silent gateways and then closes their slots. The gateways
leave after `silence_timeout`, which is longer, and the leader grants no handover from a healthy worker.

**A failed attempt.** A worker whose gateways were all late, and of at least four firms, waited up to twice `silence_timeout`. The leader then
handed the gateways over, and the test passed. But four firms that only withheld their frames for 230 ms delayed the others by 234 ms in a
simulation, instead of 79 ms, which exceeds `max_shared_stall`.

The worker sees the same as when those firms stall on purpose. Holding their slots until they have moved would let
any four firms stop the market for that long and [backdate](unflagged-backdating.md) by as much, at will.

**Fix.** That attempt is back, with a budget: a worker does it at most once a minute, so firms that have a worker to themselves gain no more than one ingress failure
a minute. It reports the state to the leader, which then hands over the gateways that log on elsewhere. Nobody is told to move, so gateways that were only paused stay.

**A mass reconnection is open.** When every client's connections were reset in the CPU simulation, 23% of the next half second's orders
were refused as `WINDOW_CLOSED`. `CpuShortageTest.reconnectionOfEveryClientClosesNoWindow` is expected to fail.
An independent model tester rejected this as a [limit in principle](../../docs/concepts/limits.md#gateways-that-all-fall-silent): the budget for silent gateways could also serve closed connections, at no new gain for a firm.
The simulated logons take 46 to 226 ms, which that hold would cover. It is not built. The worker must keep the windows of closed sessions, report the state before the first logon, and tell a mass reset from the firms' logoffs at the end of a day.
`reconnectionOfEveryClientRefusesOnlyOrdersBeforeEachLogon` tests today's bound.

**Test.** `FailureHandoverTest.refusesNothingWhenIngressLosesOnlyItsGateways` failed before the fix.

**The fix let four firms backdate unseen.** An independent model tester silenced a worker's four firms for 280 ms, and resumed them on the same connections. An order
backdated by 270 ms was accepted with a declared bound of 0.42 ms, because the slots held for the handover were open to the old sessions too. Those are now refused
as if the slots had closed. `FeignedIsolationTest` failed first.
