# A timeout of 5 s or less never reached the backup node

Found by an independent model tester of the clients.

**Symptom.** With the hosts of the preferred ingress and relay silent, `submit --timeout 4s`, `tail --timeout 4s`, `Gateway(logon_timeout_s=4)` and
`read_feed(timeout_s=4)` timed out, although the other nodes were healthy.

**Cause.** The first attempt had a fixed 5 s, whatever the caller's timeout, and each new client starts at the same endpoint.

**Fix.** If the timeout is below 10 s, an attempt at another node starts after half of it, and the first one continues. The gateways use their standby link for it, and only the link that
connects first sends the logon. The Java feed uses its overdue session, and the Python feed its candidate.

**Failed attempts.** None. Abandoning the first attempt early was not tried, because it would fail a handshake that takes over half of the timeout.

**Cost.** One more handshake if the first is that slow. The default timeouts are unaffected. A timeout of 5 s or less still covers only one silent node.

**Tests.** `logsOnWithinShortTimeoutWhileFirstNodeIsSilent` and `completesHandshakeThatTakesMostOfShortTimeout` in `IngressSelectionTest`;
`reachesBackupWithinShortTimeoutIfPreferredHostIsSilent` and `completesLogonThatTakesMostOfShortTimeout` in `CutOffRelayTest`; in Python,
`test_logs_on_at_first_node_that_answers_within_short_timeout` and `test_uses_first_relay_that_answers_within_short_timeout`
