# A slow listener stayed `LIVE`

Found by an independent model tester of the clients.

**Symptom.** A Java listener that took 50 ms for each batch was `LIVE` while 15 s behind, instead of `REPLAYING` beyond 250 ms.

**Cause.** The state followed the relay's flag at the time of the send, which ignores the wait in socket buffers.

**Fix.** After each batch or heartbeat, the client also compares its release or send time with its estimate of market time.
The lower bound would not do, since it drifts back to the messages' times under a lasting backlog.

Two uses of the state keep the relay's flag. Moves between relays do, since no move helps a slow listener. `tail --no-follow` ends at
the first batch that the relay does not replay, since it would otherwise never end behind a slow reader.

**Cost.** A client that was paused for over 250 ms reports `REPLAYING` and then `LIVE`, even in an idle market. A batch can have a release
time while the state is `REPLAYING`. An estimate that is over 250 ms too high, as after a forward jump of the client's or the relay's clock, gives `REPLAYING`
until it recovers. The late mark already rests on the same bounds.

**Test.** `FeedReplayTest.reportsReplayingWhileBatchesWaitInSocket` and `SlowListenerStateTest`.
