# A slow listener stays `LIVE`

Found by an independent model tester of the clients.

**Symptom.** A Java listener that took 50 ms for each batch was `LIVE` while 15 s behind, instead of `REPLAYING` beyond 250 ms.

**Cause.** The state follows the relay's flag at the time of the send, which ignores the wait in socket buffers.

**Open.** No fix has been tried. The client could compare each message's send time with its lower bound of market time, but
the state also decides whether a move between relays is undone, and when `tail --no-follow` ends.

**Test.** `FeedReplayTest.reportsReplayingWhileBatchesWaitInSocket`, expected to fail
