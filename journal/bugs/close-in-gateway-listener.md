# `GatewayClient.close` did not stop the client when the listener called it

Found by an independent model tester of the clients.

**Symptom.** A later `submit` was accepted and sequenced. Up to 1,999 further outcomes went to the closed listener and were confirmed, so the
next client did not get them.

**Cause.** `close` only asked the event loop to end after its duty cycle, and cannot wait for that on the loop's own thread or an interrupted one.

**Fix.** `close` first sets a flag, which `submit` and the delivery of each outcome check.

**Cost.** One volatile read for each order and outcome.

**Test.** `GatewayClientTest.stopsAtOnceIfListenerClosesIt`
