# A stalled standby path ended a gateway for good

Found by an independent model tester, who delayed the replies of one ingress by 1.2 s during a planned restart of the other. Java and Python gateways ended with a false report of lost orders, or with `PROTOCOL_ERROR`.

**Cause.** A client that abandoned a logon ignored its connection until `StandbyAccepted`, as the protocol page prescribed. That message is also a heartbeat, and an earlier one was still in the stalled path.
The abandoned logon's `LogonAccepted` then passed for the answer to the next logon.

**Fix.** An ingress already ends each logon with exactly one `SessionClosed`. The clients count their abandoned logons, and ignore a connection until as many have arrived. That assigns every reply to its attempt.

| Option | Why not |
|---|---|
| The attempt's number in the replies | `Status`, `Outcomes`, `SessionClosed` and `Disconnect` would all need it, and it would not help against an ingress of 0.4.0, which is when gateways move most |
| Close the connection of an abandoned logon | The next move would need a handshake |

**The same mistake.** If the new worker ends an accepted move at once, the leader reinstates the old session, whose outcomes can overtake the acceptance. A client now reports lost orders only if the acceptance
is below the outcomes that it had when it sent the logon, and otherwise logs on again.

**Cost.** None. A client of 0.4.0 keeps the bug.

**Test.** `AbandonedLogonTest`, and `test_logon.py`.
