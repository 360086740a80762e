# `awaitOutcomes` threw although the listener had every outcome

Suspected by an independent model tester of the clients, and reproduced in a test.

**Symptom.** If the listener closed the client on the last outcome, a waiting `awaitOutcomes` could throw `GatewayException`.

**Cause.** The waiter saw the request to close before the client's thread had published that outcome.

**Fix.** The waiter throws only in a final state, and tests its condition again first. The thread publishes its progress before that state.

**Cost.** After `close`, a waiter throws only once the listener has returned.

**Test.** `GatewayClientTest.awaitOutcomesWaitsForListenerThatHasClosedClient`
