# The Python participant moved to a relay without a leader

Found by an independent model tester of the clients, after the [previous fix](python-leaves-only-live-relay.md).

**Symptom.** With the other relay cut off from the replicas, a leader outage of 1.5 s interrupted the feed for 3.2 s, against 1.6 s in Java. Nothing was lost.

**Cause.** A client of a degraded relay moved to any relay that accepted its logon, and then had to stay there for 2 s.

**Failed attempts.** Both shortened the interruption to Java's, but could leave the feed [on a cut-off relay](feed-stays-on-cut-off-relay.md) without a batch or an error.
That is worse, so both were undone. The figures are the longest interruption in an outage of 16 s, by the delay on the link of the only other reachable relay.

| Move to | 50 ms | 0.4 s | 1.5 s |
|---|---|---|---|
| Any relay that accepts the logon (the bug) | 2.0, 2.1 s | 2.1 s | 2.1 s |
| Only a relay that is not degraded (b6eaacfd) | 15.7 s | 16.0 s | 16.0 s |
| Also one that answers `Locate` with a later batch (9f45e7f2) | 1.1, 2.0 s | 1.7 s | 16.0 s |

A relay that trails the leader by over 1 s rejects `Locate`.

**Fix.** The relay now [sets `noLeader`](feed-stays-on-cut-off-relay.md) besides `relayDegraded`. As in Java, the client moves to a healthy relay, or from one without a
leader to a slow one. It subscribes first, and changes over at the first key or confirmed live end. A final rejection of that subscription,
such as a changed history, still reaches the application.

The longest interruption, with real processes on loopback:

| Fault | Before | After |
|---|---|---|
| Leader outage of 1.5 s, and the other relay is cut off | 2.2 to 2.5 s | 1.6 s |
| The relay in use is cut off, and the other trails by 50 ms | 2.0, 2.1 s | 1.4, 1.6 s |
| The same, by 1.5 s | 2.1, 2.2 s | 1.5 s |

**Cost.** While no other relay is better, a client of a degraded relay logs on elsewhere about every 0.7 s, where it moved every 2 s.
Of two slow relays it kept the one in use, which was [a regression](feed-stays-on-slower-relay.md).

**Tests.** In `python/tests/test_relay_changes.py`: `test_keeps_degraded_relay_while_other_is_degraded`, `test_moves_only_to_relay_that_has_leader`,
`test_moves_to_trailing_relay_at_its_first_batch` and `test_reports_changed_history_at_move`. `test_moves_to_degraded_relay_that_has_later_batch` shows the failed attempts'
regression, with and without `noLeader` on the relay in use.
