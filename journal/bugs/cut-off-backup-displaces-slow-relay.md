# A backup relay without a leader displaces a slow healthy relay

Found by an independent model tester of the clients. It is a regression of [an earlier fix](short-timeout-skips-backup.md) in Python. That fix stays,
because a silent preferred relay is likelier.

**Symptom.** The preferred relay is healthy behind a delay of 540 to 580 ms, and the backup is reachable but cut off from the nodes. `read_feed(timeout_s=4)` times out.
So does `tail --timeout 4s`, which also failed there before, on its idle timeout. Nothing is lost. A timeout of 10 s or more starts no such backup attempt.

**Cause.** `_connect_backup` cancels the first attempt as soon as the backup accepts the logon, before its flags are known. Java's `onLogon` closes `overdueSession` likewise.

**Attempts.** None. The first heartbeat cannot decide, since a relay sets `noLeader` only after 1 s. A complete fix keeps both sessions until one supplies the feed.

**Fixed** by [the endpoint selector](../endpoint-selector.md). No logon cancels the attempt at the preferred relay. Once that answers, the backup is behind it.

**Test.** `test_keeps_slow_attempt_if_backup_has_no_leader`.
