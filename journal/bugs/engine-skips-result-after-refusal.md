# The example engine omitted a result after a refusal on its gateway

Found by an independent model tester of the clients, on real processes.

**Symptom.** `submit --publisher` sent one result to a misspelled firm with the engine's credentials. The next engine omitted a fill, published the rest, and exited at every later start.

**Cause.** The engine skipped `getNextGatewaySequence() - 1` results, but a refused result also takes a number.

**Fix.** It requests the outcomes from its count of seen results on, and publishes once the feed has shown the last acknowledged one. Every skipped result is now compared with the feed, and a predecessor's refused result is sent again.
It exits if retention has deleted one of those outcomes, since it may have been paused and not have seen that result.

**Test.** `ExampleEngineTest.omitsNoResultAfterRefusalOnItsGateway` failed first.
