# A live feed ignored its timeout on a cut-off relay

Found by an independent model tester of the clients.

**Symptom.** `read_feed(timeout_s=3)` and `tail --timeout 3s` were live when their relay lost its links to the other nodes, and they could reach
no other relay. After 30 s both still ran, without a record or an error, while the market continued.

**Cause.** Both clients took every heartbeat without `replayed` as a confirmation of the live end. The relay omits that flag once it has heard from the leader
since the logon, so [the earlier fix](python-timeout-on-cut-off-relay.md) covered only sessions that started after the partition.

**Fix.** A heartbeat with `noLeader` starts the timeout in both clients. The relay is unchanged.

**Failed attempts.** None.

**Cost.** A leader outage that is about 1 s longer than the timeout now ends a live feed: by default 15 s for `tail`, and 30 s for `read_feed`.
The Java client has no timeout by default. Its state stays `LIVE` on such a relay.

**Tests.** `liveFeedTimesOutOnCutOffRelay` and `idleFeedSurvivesOutagesShorterThanTimeout` in `CutOffRelayTest`; `test_live_feed_times_out_on_cut_off_relays` and
`test_idle_feed_survives_outages_shorter_than_timeout` in `python/tests/test_feed_timeout.py`
