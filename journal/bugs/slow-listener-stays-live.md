# A slow listener stayed `LIVE`

Found by an independent model tester of the clients.

**Symptom.** A Java listener that took 50 ms for each batch was `LIVE` while 15 s behind, instead of `REPLAYING` beyond 250 ms.

**Cause.** The state followed the relay's flag at the time of the send, which ignores the wait in socket buffers.

**Fix.** After each batch or heartbeat, the client also compares its release or send time with its estimate of market time.
The lower bound would not do, since it drifts back to the messages' times under a lasting backlog.

Two uses of the state keep the relay's flag. Moves between relays do, since no move helps a slow listener. `tail --no-follow` ends at
the first batch that the relay does not replay, since it would otherwise never end behind a slow reader.

**Failed attempt.** The first version counted the whole age of a message. An independent model tester of the clients found two regressions:

| Regression | Cause | Fix |
|---|---|---|
| A listener that spent 300 ms in `onStateChanged(LIVE)` saw 66 state changes in 10 s, also in an idle market | The callback made the next message too old | The limit rises by twice the callback's duration. That allowance falls to the lowest lag since the callback |
| `tail --no-follow` never exited in an idle market with a round trip above 500 ms | The path delay alone exceeded the limit | The lag excludes half of the session's minimum round trip |

**Cost.** A client is `LIVE` while it processes the backlog from its `LIVE` callback. A path whose round trip grows by over 500 ms during a session looks like a backlog.
A client that was paused for over 250 ms reports `REPLAYING` and then `LIVE`, even in an idle market. A batch can have a release
time while the state is `REPLAYING`. An estimate that is over 250 ms too high, as after a forward jump of the client's or the relay's clock, gives `REPLAYING`
until it recovers. That took 7 s for a jump of 1 s. The late mark already rests on the same bounds.
The limit has no hysteresis: a downlink that grew to about 250 ms gave 74 to 182 state changes in 8 s. Each stall of over 250 ms runs the `LIVE` callback again.

**Test.** `FeedReplayTest.reportsReplayingWhileBatchesWaitInSocket`, `SlowListenerStateTest` and `LiveStateStabilityTest`.
