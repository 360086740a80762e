# Light gateways' orders were refused in the second of two shared stalls

Found by a model developer's [trace of a quiet market](punctual-orders-refused-without-fault.md).

**Symptom.** Orders of gateways on demand were refused in shared stalls of 5 to 30 ms, for which the market should wait. The worker did wait, but it had closed their slots 1 to 6 ms before it began to.

**Cause.** A slot waits a fixed time for a gateway on demand, so a shared stall must show in time, through overdue heartbeats. After one stall all heartbeats arrive together, and so all are next due 20 ms later.
Until then nothing shows a second stall, and stalls come in series, such as while a restarted node compiles its code. In virtual time that refused 60 of 60 orders.

**Fix.** One in eight light gateways sends periodically for 500 ms after a late frame. Slots wait for their watermarks, so they show the next stall at once.

| Option, none of them built | Why not |
|---|---|
| Wait `max_window` for every gateway on demand | The window of a crowded market, and so the gain from backdating, would grow by up to 3 ms |
| Wait for every heartbeat after a shared stall | Two firms could keep the window at 20 ms |
| Make all late gateways periodic | A saturated host would have to send six times as many frames, and stay late |

**What went wrong.** At first a frame also counted as late if the worker had read it late. That added frames to a saturated worker, and three gateways left it in `CpuShortageTest.saturatedIngressKeepsItsGateways`.

**What remains.** A stall of so few light gateways that none of them is periodic or due is [a limit in principle](../../docs/concepts/limits.md#a-backdated-order-or-a-delayed-one). The manual gave `max_window` as its bound, which holds only for periodic gateways.

**Test.** `LightGatewayStallTest.refusesNothingInSharedStallThatFollowsAnother` failed before the fix.
