# An idle gateway got no outcome if the leader failed after its logon

Found by an independent model tester, who killed the leader just after a handover. Gateways that awaited an outcome before their next order waited for over 30 s.

**Cause.** `LogonAccepted` tells the client to resend only after the orders that the leader has queued. If their worker is gone, the next leader lacks them. It closes a session whose run leaves a gap,
but an idle gateway sends no run. A logon after an eviction and a publisher's reconnection had the same gap.

**Fix.** A worker that resumes with a leader appends an empty run at the logon's number, for each session that lacks an outcome below it. A leader without those orders finds the gap, and the client logs on
again and resends. Results are then accepted. Orders that have missed their window are refused as `OVERLOADED`, where the reason was `WINDOW_CLOSED`. A leader of 0.4.0 reads the run too.

| Option | Why not |
|---|---|
| Resend from the first order without an outcome | The backlog of a long outage would be sent and charged to the rate limit twice. The new worker would also have to retain fragments whose orders the leader skips |
| Accept the logon once the queued orders have committed | A handover holds the horizon until the resend, so they cannot commit |

**Cost.** One run header for such a session at each failover.

**Test.** Three cases of `QueuedOrderTest`. `SystemSimulationTest.keepsPromisesToIdleAndClosingGateways` found it in 1 of 60 seeds.
