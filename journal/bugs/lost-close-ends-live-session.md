# A lost message between the leader and a worker ended a live session, or stopped the market

The first case was found by an independent model tester, in virtual time. We found the others by following every message about a session through a reset of its link and a failover.
Another model tester then saw the stopped market on real processes, for 12 to 13 s in 2 of 14 rounds, and in none of 16 after the fix.

| Lost message | Symptom | Cause | Fix |
|---|---|---|---|
| The close of a predecessor whose worker has failed | A gateway with cancel on disconnect stayed on that session, and got a session end after 1 s | The reversal of the move logged the predecessor as disconnected, which only the close made true | A reversal logs it as connected, until its worker reports otherwise |
| The close of a predecessor, with the leader | The same | The next leader reverted the move, and the predecessor inherited the successor's disconnection | The same |
| The acceptance of a handover, whose client then exits | The market stopped until that gateway's next logon, or the expiry of its lease if it had one | Only the worker ends a hold, and it never learned of this one | The session's disconnection ends its hold |
| The acceptance of a session that becomes a predecessor | A later logon of the client had no reply | It waited for the predecessor's end. A worker reported the end of a pending session only with cancel on disconnect | It also does if the leader listed the session at the resumption |
| The first of two acceptances that are released together | The same | The second replaced it in `OutcomeDispatcher` | Both are sent |

A reversal does not renew the lease, so a dead client's end is no later than before. No format changed.

**Not chosen.** Repeating the close at a resumption, as [for an overlap's timeout](outcomes-stop-after-failover.md). It would interrupt a healthy session, whose lease has been running since the reversal.

**Messages that needed no change.** A resumption lists the leader's sessions, so the worker closes the others, reports those that it lacks, and repeats its pending logons.
Runs are retained until they are resolved, and outcomes are resent. Confirmations, allowances and lease renewals are superseded by the next one.

**Tests.** Eight cases of `LostSessionMessageTest` fail without the fix, one of them with the Java client. `RandomMoveTest` combines moves, resets and failovers at random.
It found a false session end in 3 of 300 seeds before the fix, and nothing in 1,500 after it.

**Failed attempt.** A variant of the system simulation blocked replies to the Java clients and reset the leader's links. It found nothing in 21 runs without the fix, and was not kept.
A client that moves because its ingress is silent gives up that session too if the move fails. It stays only after a planned move, whose acceptance must be lost within a round trip.
