# The Python participant moves to a relay without a leader (open)

Found by an independent model tester of the clients, after the [previous fix](bug-python-leaves-only-live-relay.md).

**Symptom.** With the other relay cut off from the replicas, a leader outage of 1.5 s interrupts the feed for 3.2 s, against 1.6 s in Java. Nothing is lost.

**Cause.** A client of a degraded relay moves to any relay that accepts its logon, and then has to stay there for 2 s.

**Failed attempts.** Both shortened the interruption to Java's, but could leave the feed [on a cut-off relay](bug-feed-stays-on-cut-off-relay.md) without a batch or an error.
That is worse, so both were undone. The figures are the longest interruption in an outage of 16 s, by the delay on the link of the only other reachable relay.

| Move to | 50 ms | 0.4 s | 1.5 s |
|---|---|---|---|
| Any relay that accepts the logon (kept) | 2.0, 2.1 s | 2.1 s | 2.1 s |
| Only a relay that is not degraded (b6eaacfd) | 15.7 s | 16.0 s | 16.0 s |
| Also one that answers `Locate` with a later batch (9f45e7f2) | 1.1, 2.0 s | 1.7 s | 16.0 s |

A relay that trails the leader by over 1 s rejects `Locate`. A fix needs separate flags for "slow" and "no leader".

**Tests.** `test_keeps_degraded_relay_while_other_is_degraded` is expected to fail. `test_moves_to_degraded_relay_that_has_later_batch` shows the attempts' regression.
