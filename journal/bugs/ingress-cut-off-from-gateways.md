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

**Test.** `FailureHandoverTest.refusesNothingWhenIngressLosesOnlyItsGateways` failed before the fix.

**The fix let four firms backdate unseen.** An independent model tester silenced a worker's four firms for 280 ms, and resumed them on the same connections. An order
backdated by 270 ms was accepted with a declared bound of 0.42 ms, because the slots held for the handover were open to the old sessions too. Those are now refused
as if the slots had closed. `FeignedIsolationTest` failed first.

## Reset connections and lost replies

Two more failures of a worker got no hold. Independent model testers found both.

| Failure | How it showed | Cause |
|---|---|---|
| Every connection is reset | In the CPU simulation, 23% of the next half second's orders were refused as `WINDOW_CLOSED` | A closed session's window was removed at once, and the leader accepted the next logon before the worker could have reported anything |
| Only the replies are dropped | A cut of 2 s refused 274 to 978 orders of six gateways | Gateways on TCP stall without acknowledgements, but those on datagrams stay punctual, so not all were late |

**Fix.** The same hold, with the same budget and the same four firms, starts when every gateway is late, disconnected, or echoes no `Status` after a round trip. A closed connection's window stays for `max_window`,
at its firm's expense, so that the other resets can arrive. The `DISCONNECT` run names the held time, and the leader defers that gateway's logon until the worker has closed it or reported the hold. A leader of 0.4.0 ignores the field.
Firms gain nothing new, because each of these signs needs all of a worker's firms, which could already fall silent.

| Option | Why not |
|---|---|
| Give closed connections the longer wait of a shared stall | If only some are reset, no handover follows, and their logons would wait up to 120 ms for nothing |
| Hold when no gateway has shown that it hears the worker | Among idle gateways, one firm could then start the hold |
| Tell a logoff from a reset | The clients close without `close_notify`, and a killed process never sends one |

**What went wrong.** The hold's end was judged at the time through which the worker had read, which lags by 50 ms after 200 ms without a commit. An order that was backdated by 270 ms was then still accepted. It now ends by the clock.

**Cost.** At a worker with four firms, a logoff delays the market by up to `max_window`, as a silent gateway does. If all its gateways log off within that time, the market waits 250 ms, at most once a minute.

**One logoff spent the budget.** An independent model tester killed one client during a shared stall of 80 ms. Its window expired after `max_window`, the other gateways counted as lost because they were late, and the hold started.
A reset of all connections 3 s later then refused about 700 orders. A disconnected window now starts no hold [while most firms are only late](late-firms-suppress-hold.md); their own windows start it if the stall lasts.
The disconnected gateway then gets no handover. `logoffDuringSharedStallKeepsHoldForLaterReset` failed first.

[Resets that only the gateways see](reset-seen-only-by-gateways.md) needed a further fix.

**Test.** `LostGatewayPathTest`, and `CpuShortageTest.reconnectionOfEveryClientClosesNoWindow`, which was expected to fail.
