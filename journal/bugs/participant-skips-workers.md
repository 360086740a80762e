# A Java participant never tried another worker of its relay

Found by an independent model tester of the clients.

**Symptom.** With one of two relays down and the preferred worker full, `tail` timed out although the second worker was free.

**Cause.** Attempts alternated between the last endpoint and the endpoints of other nodes.

**Fix.** After `TOO_MANY_CONNECTIONS`, the node's next worker replaces the last endpoint.

**Cost.** None.

**Test.** `EndpointSelectionTest`
